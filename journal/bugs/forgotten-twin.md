# A retry is handed over again once its id is forgotten (no fix)

**Found by** a model, reading the documents.

**Cause.** A keyed send that is retried from a restored disk has its old id and a new time. A node that has forgotten the id sees a message later than all of that sender's. A replay with the old time [is caught](../design/forgotten-senders.md).

**Why it stays.** A folder of fixed size cannot tell for ever which ids it has had, and the id holds no time, or the restored disk could not make it again. The node could withhold every keyed message of a sender of whom it has
forgotten any. That is every later call from that phone's page, which is far worse.

**No fix is possible.** A folder has finitely many states, and there are more sets of ids than that. So two histories, one with some id and one without, come to the same state.
The retry is then the same bytes in both, since the restored sender knows nothing of its first try. The node must hand it over in the second, and so does in the first.

The store's model met one more form, on seed 0 of the upgraded full folders, once the head had grown by a byte. The application got the retry, and never the first try. A restore brought back a folder that knew the id from the first try, so its resume noted nothing. It later forgot the id, and the retry came again. The model excused a forgotten first try only if the application had got that one, and now excuses this too.

To let a retry carry its first time does not help. Only the program knows that, and a program that follows the documents sends just its key.

**Test.** `TestKnownBugRetryIsHandedOverAgainOnceItsIDIsForgotten`, expected to fail.

A clock that is set back into the forgotten span has the opposite fault: its message may be a repeat, so it is only relayed, and nothing counts it. Counting would also count each true repeat as a loss. `TestKnownBugClockThatIsSetBackIsLeftOutInSilence` shows it.
