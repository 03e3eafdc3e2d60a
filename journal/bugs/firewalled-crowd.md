# Firewalled laptops that heard each other did not all get a turn

**Found by** a model tester, who tried to break [the fix for a firewalled pair](firewalled-peer.md). Ten laptops let UDP in and no TCP, beside one open desk of seven slots.
After 75 s three or four still lacked some SOS. With five laptops, or with UDP blocked too and the desk named by `--peer`, all had all in 3 s.

**Cause.** There were two. Phones that are heard and can never be reached counted as ways in, so the desk did not become a hub. And dials that hang counted as links to come, and made each further dial dearer,
so a laptop hardly ever called the desk: in the rig, not once in 30 s.

**Fix.** The driver says when a dial got no connection. Such a phone is no way in until it answers (`membership/walled.go`). One is dialled at a time, that dial counts for nothing in the plan, and a link is seldom closed for it.
Nothing rests, so a node whose only neighbour was out of reach for a while goes on dialling it as before.

**What failed.** Two trials mended only the first cause, and left half of the laptops with no link.

**Test.** `walled_test.go` in `membership`, and `TestFailedDialSaysThatItGotNoConnection`. With real nodes in network namespaces, ten laptops had all SOS 22 s after their start (2 runs) and twenty after 37 s (1 run). Later SOS took 2 to 5 s.

**Cost.** A full node waits 10 s before it closes a link for a phone that one dial has failed to reach.
The simulated radio has no one-way paths, so no simulated run changes.

**A regression.** That wait first doubled up to 320 s, and a model tester saw an SOS take 77 s after a firewall had been opened. It now stops at 20 s.

## Fifty laptops

Each laptop first tried each of the others, and the desk gave up its links to try them too. On real nodes, thirty laptops had all SOS after 51 s and fifty after 74 s, which is late.

**Fix.** Once two more phones are walled than have answered, a lone phone that has yet to be tried counts as walled too. Dials that hang then make a call to a hub, or to a phone that has answered, no dearer.
A node that closes a bridge among three or more walled phones is a hub. Thirty and fifty laptops now have all in under 20 s (two runs each, the last on the final code).

**What failed.** Naming fewer ways in gave 70 s for fifty, and the rule for hubs alone 74 s. The presumption alone gave 60 s: laptops that were having their turn looked open, and dials to them kept the others from calling.

**Tests.** `TestLaptopAmongFiftyThatAreWalledSoonAsksTheDeskForTurns` and `TestDeskAmongWalledLaptopsBecomesAHubForAnyOfThem`.

**Cost.** Among walled phones, a lone open one is found by one dial at a time from each.
