# A caller's update waited behind an act on her large row

**Found by** a model tester, with `plea_waits_behind_act_on_large_row.py`. With syncs of 100 ms and a row of 40 calls, it took 8 s during a triage.

**Cause and fix.** The act held her call's turn while it saved a message for each duplicate. An update may now go in between. The act lists only what it had seen, so it crosses her news as one from another node would.

**Test.** `TestAnUpdateDoesNotWaitForWhatHerDuplicatesAreTold`. **Cost.** None. The act itself, and any other on that call, still takes a sync for each duplicate.
