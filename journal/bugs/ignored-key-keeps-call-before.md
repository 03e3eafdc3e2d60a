# After an ignored S, the desk closed the call before

**Found by** a model tester, with `ignored_s_closes_the_call_before`: S, S within 0.7 s, C and Enter closed the first call in place of the second. No release has this: it came with the guard in `rows-move-under-pointer.md`.

**Cause.** An ignored S, or click on a row, left the earlier call chosen, and nothing showed that. **Fix.** It leaves no call chosen, as Enter in the search does.

**Test.** `TestAnIgnoredClickOrKeyLeavesNoOtherCallChosen`. **Cost.** After an S that is pressed twice by accident, the call must be chosen from the list.

The guard had also loosened two tests. `keyOnAlert` presses a real key again, and `TestOneKAcknowledgesAllNewCallsThatHaveBeenOnShow` checks what the flood test's repeated OK does not.

At first such a row still took the pointer, unlike every other control that has just moved, and `closed_duplicate_cannot_reopen` could not tell that its click was ignored. The table now takes that click.
