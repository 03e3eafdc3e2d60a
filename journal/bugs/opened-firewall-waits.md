# Among thirty firewalled laptops, one that opened its firewall waited for each to come round to it

**Found by** a model tester, on real nodes: an SOS took 71 s.

**Cause.** Each laptop tries the walled ones [in turn](desk-never-called.md), at 2.5 s for each address, and took no notice when another had got through.

**Fix.** One that was lone at the last try, and whose beacon now shows links, goes five minutes ahead in that order. Its walled callers show links too, so the one that has had them longest is first. A phone that has answered before, or was never tried, still comes before these.

| thirty real nodes, one run each: time until all have the SOS | before | after |
| --- | --- | --- |
| IPv4 only | 66 s | 5 s |
| IPv4 and IPv6 | over 110 s | 36 s |

**Tests.** `TestLaptopAmongThirtyWalledOnesSoonCallsOneThatOpensItsFirewall` and `TestLaptopTriesFirstTheWalledOneThatGotLinksFirst`. The simulated radio has no walls, so its worlds are as before.

**Cost.** While walled laptops take turns at an open one, a lone laptop may be tried up to five minutes later than it was.

**Left.** Some laptop must still come on the open one in its turn. In the second run that took 24 s of the 36.
