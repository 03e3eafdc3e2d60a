# Two nodes never linked where the round trip was over 1.5 s

**Found by** a model tester, on real nodes: with a pure delay of 1.6 s, and behind a router whose buffer another program's upload had filled. The protocol works with up to 3 s.

**Cause.** Each step of a dial had a fixed time. The listener had 3 s for two round trips, the probe 2 s and TCP 2.5 s for one, and the whole dial 7 s for four.

**Fix.** The handshake has 8 s, and the probe twice the time of the connection more. The 7 s begin again at each step that is answered.
TCP still has 2.5 s, since a firewall looks the same and a laptop may have fifty to try. But the system goes on trying for 5 s, and an answer in that time gives the next minute's dials 5 s too.

| round trip | first SOS, sent 10 s after the start (one run each) |
| --- | --- |
| 1.6 s | 1.3 s; before, not in 70 s |
| 2.2 s | 5.7 s |
| 2.9 s | 16 s |

**Test.** `TestDialOverALongRoundTripBecomesALink` covers the handshake. Its proxy cannot delay TCP's own opening, so only the tester's script has tried the other steps.

**Cost.** A dial to a node that connects and then stalls holds its slot for longer. For a minute after a late answer, a dial to a firewall takes twice as long.

**A suspicion that did not hold.** The handshake's 8 s outlast a silent link's 5 to 6 s, which seemed to allow a pair two links. Five real pairs, at round trips of 2 ms to 2.4 s, were paused, cut off and killed for 190 s. They made 66 links, and no status showed two.
A connection becomes a link only when the node accepts it, and that closes the pair's other link.
