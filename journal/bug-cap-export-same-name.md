# After `trust remove`, a reopened call has the identifier of its Cancel

**Found by** a model tester. It is open, and no fix has been attempted. The office had closed and reopened the call, a spare closed it again, and the spare's key was removed. A CAP reader drops the Update as a duplicate.

**Cause.** A version's name says only whether any of its closes is trusted.

**Left to try.** Name it by how many are. `TestACallThatReopensWhenAKeyIsDistrustedGetsANewName` is expected to fail.
