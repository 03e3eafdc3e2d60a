# A call that opened again counted on a crew that had signed off

**Found by** a model tester, with `reopened_call_waits_for_absent_crew` and `signed_off_crew_is_coming`.

**Cause and fix.** Signing off gave up only open calls. It now also gives up each ended one on which the crew's claim or its unanswered job has yet to lapse.

**Test.** `TestACallThatOpensAgainDoesNotCountOnACrewThatHasSignedOff`. **Cost.** Those calls show that the crew turned back.
