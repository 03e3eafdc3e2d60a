# A stale close of a row closed only its duplicates

**Found by** a model, from reading.

**Cause and fix.** Each call was judged alone, so the main caller's news kept only her own open. A close that its own node can see to have missed her news now goes to no duplicate.

**Left.** If her news is still on its way, the duplicates are closed, as they would be had she sent it a moment after the close (`TestKnownBugACloseThatCrossesTheMainCallersNewsClosesHerDuplicates`). Each call is folded from its own messages, so a fix needs either a state that depends on another call, or a reopening that no clerk asked for. Neither was built.

**Test.** `TestAStaleCloseOfARowClosesNoneOfItsCalls`.
