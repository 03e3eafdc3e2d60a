# A second person on a shared phone continued the first one's closed call

**Found by** a model tester (`second_person_continues_closed_call`).

**Cause.** A new name was asked about only while a call was open.

**Fix.** It is also asked about if the new call would repeat an earlier one.

**Test.** `TestASecondPersonDoesNotContinueACallThatWasClosed`, which failed without it. **Cost.** One more tap for a caller who changes her own name.
