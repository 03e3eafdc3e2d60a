# Signing off overtook an earlier Accept

**Found by** a model tester, with `sign_off_overtakes_accept`. A crew that was off duty counted as on the way.

**Cause.** Signing off had a timer of its own, beside the outbox. **Fix.** It is a letter in the outbox, in order with all of the crew's answers.

**Test.** `TestSigningOffWaitsForEarlierAnswers`. **Cost.** None.
