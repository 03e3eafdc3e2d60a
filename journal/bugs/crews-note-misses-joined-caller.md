# A crew's note never reached the caller of a joined call

**Found by** a model tester (`crews_note_misses_joined_caller`).

**Cause.** She was shown only who was going to the row's other calls.

**Fix.** She is also shown the notes of a crew that is going to one of them, or has been given it. That needs no new message, so it holds for earlier releases' notes.

**Test.** `TestACallerHearsTheNotesOfACrewThatIsComingToHerRow`, which failed without it. **Cost.** None.
