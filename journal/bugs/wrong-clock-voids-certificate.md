# One start with a wrong clock replaced the certificate

**Found by** a model tester. Programs that had pinned it were locked out for good.

**Cause and fix.** A certificate was overwritten when its dates did not fit the clock. Now none is: one that is not yet valid is served, and one that has ended is followed by another file.

**Test.** `TestOneRunWithAWrongClockKeepsTheCertificate`. **Cost.** A certificate that was first made under a clock far ahead stays until its file is deleted, and the log says so.
