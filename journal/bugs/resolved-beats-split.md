# A crew's `resolved` stood on a call that had been split off

**Found by** a model tester, with `resolved_beats_split`.

**Cause and fix.** A split undid only the closes that had come by way of the join. It now undoes such a `resolved` too.

**Test.** `TestAResolvedDoesNotStandOnACallThatIsSplitOff`.
