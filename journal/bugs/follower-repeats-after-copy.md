# A follower got messages twice after a copy was put back with `cp`

A tester, which was a model, found it at `8177236a` with the script `follower_repeats_after_unpacked_copy`. 45 to 100 came again, with no `restarted`. The inbox repeated none, and `floodlight restore` did not cause it.

**Cause.** The copy cuts a closed log short. That reads as damage, and what is fetched again goes to the end of history, after a cursor that still stood.

**Fix.** A start notes in the head each log that is shorter than its summary says. That changes the check of every cursor after the log's beginning, so the follower is told `restarted`, once.

**Test.** `TestAFollowerIsToldOnceThatACopyHasCutALogShort`, which failed without the fix. The script now passes.

**What is left.** Messages that other damage takes still come again at the end, as the manual says.

**Cost.** The head has one more list, which earlier releases ignore. After such a start, followers read history again, and the index of calls is built again.
