# Signing off reopened a closed call

**Found by** a model tester, with `sign_off_reopens_closed_call`. It was never released. A desk that was also a crew closed its job, and signed off.

**Cause.** Signing off withdraws from jobs that have just ended, and a withdrawal takes back its sender's close.

**Fix.** None goes to a call that the crew itself closed. **Test.** `TestSigningOffTakesBackNoClose`, which failed before.

**Cost.** If that call opens again, its job waits up to five minutes before it is overdue.
