# A caller was not told that nobody was coming any more

**Found by** a model tester, with `duplicates_caller_loses_crew_silently`. The crew had been going to a call that was joined to hers, which was cancelled or split off.

**Cause.** Alerts came only of new replies, and here one vanished. **Fix.** The page remembers who was coming, and alerts if that word goes and nobody else is.

**Test.** `TestACallerHearsThatTheCrewOfAJoinedCallIsNoLongerComing`. **Cost.** None.
