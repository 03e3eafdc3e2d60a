# A crew's name reversed the code in an alarm

**Found by** a model tester, with `crew_name_reverses_alarm`. The name had a right-to-left override.

**Cause.** Names were joined into the desk's sentences as they came. **Fix.** They lose such marks, and are isolated.

**Test.** `TestACrewsNameCannotReverseAnAlarm`. **Cost.** None.
