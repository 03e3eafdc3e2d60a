# A desk's note on a duplicate did not alert the crew

**Found by** a model tester, with `desks_note_on_duplicate_misses_crew`. The crew was going to the main call.

**Cause.** Of a joined call, only its caller's words were compared. **Fix.** So are others' words, and a desk's raising it to a life in danger. What is also on the crew's own call is not repeated.

**Test.** `TestACrewHearsWhatTheDeskSaysOnADuplicate`. **Cost.** More alerts.
