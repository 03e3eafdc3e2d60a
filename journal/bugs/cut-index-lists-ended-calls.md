# An index with no room listed cancelled calls as open

**Found by** a model tester (`cut_index_lists_cancelled_calls`). After a catch-up, a desk listed 2,720 cancelled calls as open, and none of the 50 newest.

**Cause.** An index that fits on no disk kept the messages that had arrived last. A catch-up brings the oldest last, and the edge of that stretch parted calls from their ends.

**Fix.** It takes messages by date, and then goes through the rest of history for all that bears on the calls that it has (`cut.go`). It does that again when a message comes for a call that it left out.

**Not chosen.** A limit by date alone would part a call from a close by a slow clock.

**On the way.** The script passed after the move to SQLite, but only because the smaller file fitted. With a limit of 5 MB in place of 6, it showed 901 such calls before the fix, and none after.

**Tests.** `TestACutIndexHasTheLatestCallsAfterACatchUp` and `TestACutIndexShowsEachCallRightlyOrNotAtAll`. Both failed before.

**Cost.** Only while the index is cut: a pass over history after each late call, and after each word on a call that was left out. Once there is room again it is built more slowly, message by message. Neither was timed.

**A first try** spared every live call that pass, and so missed an end that had overtaken one (`TestACutIndexFindsAnEndThatOvertookItsCall`). It is now spared only from 30 s after the index began again.
