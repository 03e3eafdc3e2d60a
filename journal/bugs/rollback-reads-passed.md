# An earlier release took the new record of what has passed for damage

**Found by** a model tester. After going back to 7fbccfa, 21 sends gave `damaged` 21. No message was lost.

**Cause.** Every such record had the long form, which that release does not know.

**Fix.** Messages that pass in order are written in the short form, which it reads.

**Test.** `TestMessagesThatPassInOrderAreWrittenInTheShortForm`.

**Cost.** What passed out of order still counts as damage there, so going back is not clean in every case.

**Test today.** None, since its cause has gone with its design: earlier releases refuse a folder of version 3. The tests that are named above are gone.
