# Her next SOS named the place that she had left

**Found by** a model tester. After "14 Mill Lane", "Moved to the church" and "Water still rising", a desk's close gave back only the first and the last.

**Cause.** Only the call's first text and its latest news were repeated, each cut to 160 letters.

**Fix.** All her lines are repeated, in order. If they do not fit, the oldest go, behind an ellipsis, so that a place is never given without a later move.

**Test.** `TestNewCallRepeatsAllHerWordsOrTheLatest`. **Cost.** A longer new call.
