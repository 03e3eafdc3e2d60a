# With IPv6 off, no link where only one machine has the other in its subnet

**Found by** a tester, a model, on real nodes: 192.168.1.5/24 beside 192.168.0.7/16. With IPv6 on, or with equal masks, they link in 2 s. No release had linked them.

**Cause.** [The second port](no-link-across-subnets.md) is opened, and heard of, only by a node that hears a source outside its subnets. The wide end hears none, and the narrow end has no route for its answers.

**Fix,** on Linux (`radio/lan/stranded.go`). After four beacons in a row from where the routes may not lead, and none by IPv6 or from a second port, a neighbour is *stranded*. The second port of each interface then sends a beacon straight to its usual port, and asks for an answer.
The beacon tells it where to dial, and the answer tells this machine which interface to dial by. So either can call, and the neighbour may run `b099ad5`. They link in about 5 s.

| option | why not |
| --- | --- |
| The second port's beacon to the usual group too | Every other stray would try one more dead endpoint, for 2.5 s of a dial's 7. |
| Open the port after any failed dial | The same, for each firewalled laptop. |
| Every node always listens on 4745, and opens its own port when asked | Both ends would need the new release, and one laptop with Wi-Fi and a cable would open ports on its whole segment. |

**Tests.** Three cases of `TestBrokenNetworks`, of which two let only one end call, and `stranded_test.go`.
On real nodes, a desk had one subnet on two segments and a wider neighbour on a third. Three of its five neighbours ran `b099ad5`. Two runs each had about 2,550 messages, seven kills, a pause and pulled cables. None was missing, and the slowest took 11.6 s.

**Cost.** For each stranded neighbour, a datagram a second on each interface, for up to 16, and its answer. Its TTL is 1. Nobody who is heard by IPv6 is stranded.
