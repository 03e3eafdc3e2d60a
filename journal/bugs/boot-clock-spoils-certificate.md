# A printed fingerprint went wrong after the clock was set

**Found by** a model tester (`boot_clock_spoils_certificate`).

**Cause.** The certificate was chosen once for each run. One made under a slow clock was served and printed after it had ended, and the next start replaced it.

**Fix.** Its end is checked at each use.

**Test.** `TestTheCertificateAfterAClockIsSetOutlivesARestart`.

**Cost.** A node that runs for 760 days changes its certificate while it runs.
