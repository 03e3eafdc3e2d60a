# With three slots, two callers evicted each other hundreds of times

**Found by** a model tester: of twelve idle real nodes with `--max-links 3`, one closed up to 450 links in a few seconds after a start, one every 3 ms.

**Cause.** An evicted node [yields](dial-storm.md) only to a beacon that shows no free slot. On a LAN a dial takes a millisecond and a beacon is up to a second old, so the node called back for a slot that it had itself taken, and evicted the other.

**Fix.** A node also yields to a phone that has taken a link and hung up, both since the last scan, until that phone's next beacon. The busiest node of a run closed 7 to 13 links in five runs, against 12 to 97 in five before.

**Tried first.** Yielding after any link's end cured it too, but shifted worlds that have no such bursts: 25 of 3,600 random ones were late, against 24.

**Test.** `TestEvictedNodeDoesNotCallBackOnAnOldBeacon`.

**Cost.** A link that is only for safety is dialled again a scan later. A first link, a bridge and a way to the root do not wait.
