# A crew that signed off after a rescue was shown as turning back

**Found by** a model tester, with `rescuer_turns_back`. It was never released.

**Cause.** Signing off withdraws from calls that ended within the hour, in case they open again. Readers listed that as a reply, for the caller and in the report.

**Fix.** Such a withdrawal says `after_end`, and is listed only while the call is open. **Test.** `TestSigningOffAfterARescueIsNotShownAsTurningBack`, which failed before.

**Cost.** One more key in bodies. Earlier releases still list the withdrawal, and the crew's "on my way" is marked as outdated.
