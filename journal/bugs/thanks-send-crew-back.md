# Thanks for a rescue sent the crew back

**Found by** a tester, which is a model, with `thanks_sends_crew_back.py`. The finished job became new to the crew, and overdue at the desk. No release had it.

**Cause.** Her note went as an update, which undoes a resolved. That had been accepted as a cost of [another fix](close-over-callers-note.md). **Fix.** While her page says that the call is resolved, and offers I still need help, a note stays a note.

**Test.** `TestThanksAfterARescueSendNoCrewBack`. **Cost.** At first [an objection could go as a note](objection-as-a-note.md).
