# A live act hid its call from a desk that was behind

A model's script, `undo_leaves_calls_closed`, ended 6,000 calls and opened only 5,900 again. It failed in four runs of six on busy cores, and never on idle ones. No release had the bug.

**Cause.** Tables that are far behind [file what is urgent ahead of the rest](../design/long-history.md). An urgent message on the step's own page was then in one batch twice.
The fold took two new messages for two places, and so never read the call itself. Its row was not shown, and the call was in no list or export until the next act on it.

**Fix.** The fold drops repeats. The tables' layout is new, so any that were saved with such a row are made again.

**Test.** `TestALiveActOnTheNextPageOfALongCatchUpLeavesItsCallListed`, which failed without the fix.
