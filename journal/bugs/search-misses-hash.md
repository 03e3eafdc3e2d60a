# "apt #4" did not find "apt 4"

**Found by** a model tester (`search_misses_hash`).

**Cause and fix.** The search trimmed a short list of signs from its words. It now trims all that Unicode calls punctuation, and a keyboard's other signs.

**Test.** `TestASearchLeavesOutAnyPunctuationAroundItsWords`.
