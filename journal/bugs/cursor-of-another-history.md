# A cursor from another history was taken as good

**Found by** model testers. After a restore or a wipe, a page, a stream or `export --follow` went on from the same offset, and never showed the new SOS before it.

**Cause.** A cursor was a bare offset. The commands compared the one message before it, which a catch-up can put back in the same place.

**Fix.** Two histories part only at a start. So each start notes where it began, with a random id, in the file `runs`. A cursor of the API is the offset, with 18 bits of
the id of the run that led up to it. It is still digits, in order, and below 2^63, so programs that follow the old manual work, and so do their stored cursors.
A cursor that does not fit is read as `start`, and the answer says `restarted`. The commands keep their own comparison for [plain cursors](bookmarks-and-earlier-releases.md).

**Not taken.** A check of the message before the cursor: thinning takes that message, and it says nothing of earlier ones. A suffix such as `223.k9f`: the old description promises digits.
A 409: `EventSource` gives up for good, and so would old programs.

**Tests.** `TestABookmarkBelongsToOneHistory`, `TestEveryReaderIsToldOfAnotherHistory`, `TestHistoryFollowsANodeThatWasWiped`.

**Cost.** One synced 4 KB file at each start. One foreign cursor in 262,144 passes. If that file is lost, or after 250 starts, a reader begins again for nothing.
