# Signing off kept a job that a duplicate's plea had undone

**Found by** a model tester, with `sign_off_keeps_joined_job`.

**Cause and fix.** It went by the job on its own call, which was still done. It now goes by the row's.

**Test.** `TestSigningOffDeclinesAJobThatADuplicatesPleaHasUndone`.
