# The second copies were read only once after damage

**Found by** a model tester.

**Cause.** The note that they were due was cleared even if the read failed, or the sync of what it took back.

**Fix.** What could not be read is read again every 5 s, and all of it after a failed sync.

**Test.** `TestSecondCopyIsReadAgainAfterAFailedRead`, `TestMessageThatIsTakenBackOutlivesAFailedSync`.

**Cost.** None.

**Test today.** `TestDamagedSOSIsTakenFromItsCopyThoughAReadOrASyncFails`. The tests that are named above are gone.
