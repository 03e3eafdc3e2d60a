# Thanks after her own end made a new call

**Found by** a tester, which is a model, with `note_after_end_makes_sos.py`. Out of reach she tapped Help has come, and sent a note. Crews got a new call with a life in danger. No release had it.

**Cause.** Her note went as an update, and an update after an end calls again. **Fix.** After her own end, a note stays a note.

**Test.** `TestThanksAfterHerOwnEndMakeNoNewCall`. **Cost.** To ask again she must use SOS, or I still need help.
