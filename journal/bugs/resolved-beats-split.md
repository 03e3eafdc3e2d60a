# A crew's `resolved` stood on a call that had been split off

**Found by** a model tester, with `resolved_beats_split`.

**Cause and fix.** A split undid only the closes that had come by way of the join. It now undoes such a `resolved` too. The crew may also have gone to the duplicate, and the main call has no join to undo, so a split now says `parted` there.

**Tests.** `TestAResolvedDoesNotStandOnACallThatIsSplitOff`, `TestAResolvedOnADuplicateDoesNotStandOnTheCallThatItIsSplitFrom`. **Cost.** One more message for a split. It also undoes a `resolved` that came from another duplicate, which leaves the row to the desk.
