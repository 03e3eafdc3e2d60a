# A malformed new token left the old one working, in silence

**Found by** a model tester (`bad_new_token_keeps_old_in_silence`): the desk's token was overwritten with a short one.

**Cause.** The watcher passed over a file that it could not use.

**Fix.** At first it only logged an error. Now a file that is malformed, or that the node may not read, at two looks in a row gets a new token, as at a start. Only a disk that fails a read leaves the old one working.

**Test.** `TestANewTokenThatCannotBeUsedIsReportedOnce`, `TestATokenThatIsOverwrittenWithAMalformedOneStopsWorking`.

**Cost.** A slip in that file voids the printed sheets at once, and not at the next start.
