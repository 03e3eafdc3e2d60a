# An opened firewall is found late

**Status.** Open: late

**For users.** Among firewalled laptops, one that opens its firewall can wait over a minute before another tries it.

**Tests.** `TestKnownBugLaptopThatOpensItsFirewallWaitsForItsTurn`.

**Notes.** Where laptops are firewalled and [one opens its firewall](../opened-firewall-waits.md), an SOS waits until one of them tries it: 5 and 36 s in two runs of thirty. Since that fix, a lone one beside a desk took 93 s in one run of 14. The first call is by chance.
