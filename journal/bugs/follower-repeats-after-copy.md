# A follower gets messages twice after a copy is put back with `cp` (open)

A tester, which was a model, found it at `8177236a` with the script `follower_repeats_after_unpacked_copy`. 45 to 100 came again, with no `restarted`. The inbox repeats none, and `floodlight restore` does not cause it.

**Cause.** The copy cuts a closed log short. That reads as damage, and what is fetched again goes to the end of history.

**Fix.** None yet. A cursor does not say whether it was given before the loss. Left to try: have the start that finds the loss change the check of every later cursor.

**Test.** `TestKnownBugFollowerGetsRepeatsAfterACopyCutsALogShort`.
