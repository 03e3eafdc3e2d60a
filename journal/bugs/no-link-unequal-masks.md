# With IPv6 off, no link where only one machine has the other in its subnet (open)

**Found by** a tester, a model, on real nodes: 192.168.1.5/24 beside 192.168.0.7/16. With IPv6 on, or with equal masks, they link in 2 s. No release has linked them.

**Cause.** [The second port](no-link-across-subnets.md) is opened, and heard of, only by a node that hears a source outside its subnets. The wide end hears none, and the narrow end has no route for its answers.

**Test.** A case of `TestBrokenNetworks`. The node does log that its neighbour cannot be linked to.

**Not built.** The second port could send its beacon to the usual group too. But every other stray would then try one more dead endpoint, for 2.5 s of a dial's 7, before the one that works.
To open the port after any failed dial would do the same to each firewalled laptop.
