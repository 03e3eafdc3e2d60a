# A chain that was about to end raised no alarm

**Found by** a model tester (`expired_chain_no_alarm`).

**Cause.** The metric and the log read only the first certificate.

**Fix.** They go by the first end among all that are served, other than a root.

**Test.** `TestTheCertificateEndsWithItsChain`. **Cost.** A spare link that browsers do without raises the alarm too.
