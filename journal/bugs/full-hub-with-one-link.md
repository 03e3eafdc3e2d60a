# A full hub with one link passed on only what it held

**Found by** a model tester, as a lead, and repeated on real processes. A hub with `--max-links 1 --max-bytes 300KB` is the only way between a boat with 5,000 messages and a new desk.
The desk stayed at the hub's 550. It said `catching_up`, and counted the rest as `unavailable`.

**Cause.** A pipe carries a message between two links that are up together, and this hub never has two.

**Fix.** Such a hub is a ferry (`catchup/ferry.go`). In one phone's turn it reads about 1,500 messages into memory, in that phone's order of arrival. It offers them in the turn of each phone with room, and calls those in.
It goes by a recall and not by a search, since a place in a history outlasts a link and needs no keys. A newcomer with room, or one that has restarted, has every history go round again, once the present round is over.

On real nodes the desk now had all in 26 s, and in 27 with `8177236a` at both ends (`hub_with_one_link.py`, one run each).

**What I got wrong.** The first ferry listed almost nothing: the hub had told the boat which senders it had given up, and a recall leaves those out.
Then a turn of 3.5 s ended before an offer had been seen to draw no want, so an unloading now holds its turn for up to 15 s.

A desk that was wiped then got nothing again, so each turn begins by asking for the phone's run.

**Tests.** `TestFullHubWithOneLinkFerriesWhatItCannotHold` and `TestFerryGoesRoundAgainForADeskThatIsWiped`. Five dependants, a desk at 0.1 Mbit/s and a path of 800 ms lost nothing, in one run each.

**Cost.** Each history crosses to the hub whole, though the others may have it. Live messages wait for the longer turns. A node with more slots, or with one neighbour, does none of this.

**Left.** It takes about 15 s for each load in the simulator, so a long history is late, as [it may be with under four links](../design/plentiful-air.md).
A phone [says when it has taken an offer](ferry-makes-live-sos-late.md). One of an earlier release does not, and misses a load if it is alive and asks for none of it in time.
