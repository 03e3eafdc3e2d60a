# A full desk gave up on SOS that it had room for

**Found by** a model tester. A desk of 8 MB, full of status, had been told the keys of 1,200 SOS. After a restart it took none of 857 from the boat itself, and said that it was current.

**Cause.** A full phone wants a missed message for two minutes, which it notes only in memory, and after that only if it is newer than the middle of its whole segments. That went for SOS too, though it keeps those much further back.

**Fix.** A disk that has never had to give up an SOS wants all that it has missed. That follows from what is on the disk, so it outlasts a restart.

One that had given some up still went by the middle of its status. It now wants every SOS from the time since which it has given up none, as `sos_kept_since` does.

**What failed.** The middle of the segments that have all their SOS changed nothing: thinned ones are joined, so most of those are the whole ones.

**Tests.** `TestPhoneFullOfStatusStillWantsTheSOSThatItMissedAfterARestart` and `TestPhoneThatHasGivenUpSomeSOSStillWantsThoseThatItWouldKeepAfterARestart`.

**Cost.** Such a phone says `catching_up` for as long as it lacks any such SOS whose key it knows, as one with room does.
