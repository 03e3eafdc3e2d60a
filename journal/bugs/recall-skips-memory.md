# A recall left out what a relay held only in memory

**Found by** a model tester, as a lead.

**Cause.** [A recall](fast-clock-hides-present.md) read only the relay's log, and a message that its disk has refused is not there.
So a phone that had forgotten the message's time, and missed it live, did not get it from that relay until the disk took it, and said that it was current.

**Fix.** The messages in memory are numbered as they come, and a reply lists them in the room that the log's leave (`node/unlogged.go`). The place in a reply carries the last number in its high bits.
Askers only echo a place, so those of earlier releases gain too, and the relay keeps no state for them.

| option, on paper | why not |
| --- | --- |
| List them all with each recall | Up to 26 KB each time, and they do not fit one reply. |
| Remember for each link what was listed | A turn at a hub would begin again each time, and never reach the end. |

**Tests.** `node/unlogged_test.go`.

**Cost.** A map entry for each message in memory. After 262,143 of them the relay takes a new number for its run, so its neighbours recall and dig afresh. A place has room for 32 TiB of log.

**Left out.** What a relay only carries for another phone's errand, for half a minute. It has declined or given up those, as it has others that no recall lists, and to list them would have every full phone on the way store a desk's backlog.
