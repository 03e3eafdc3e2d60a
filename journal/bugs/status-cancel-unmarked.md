# A call whose cancel was thinned reopened unmarked

**Found by** a model tester.

**How it showed.** Cancels sent as status were given up, and 40 of 40 calls were open with no `partial`. The export never marked any call.

**Cause.** The mark looked only at how far back the node had every SOS, and the export did not have it at all.

**Fix.** A call is `partial` if it began before the time since which the node has every message, in every format of the export too. Only one whose caller last spoke before the
node has every SOS is put behind the others, or one thinning of status would demote every waiting caller.

**Test.** `TestACallIsMarkedIfAReplySentAsStatusMayBeGone`, `TestEveryReaderShowsEachCallAndNoticeRightOrMarked`.

**Cost.** More calls are marked on a full node. CSV has a new last column.
