# `dispatch triage` lowered a duplicate's unread `life`, and did not print her words

**Found by** a model tester (`triage_lowers_unprinted_life`).

**Cause.** The command acts on the row as it is now, and printed only the main caller's last word.

**Fix.** It prints each caller's, as `close` does. A command has no screen to have been read, so that is all that it can do.

**Test.** `TestTriageOfARowPrintsItsDuplicatesLastWords`, which failed without it. **Cost.** None.
