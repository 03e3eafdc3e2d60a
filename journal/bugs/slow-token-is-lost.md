# A token that is typed slowly into its file was lost

**Found by** a model tester (`slow_token_write`): `cat > desk.token`, with the token pasted 4 s later.

**Cause.** The file is empty at two looks, so [it gets a random token](bad-new-token-in-silence.md). That is renamed into place, and the operator's words go to the old file.

**Fix.** The random token still replaces the old one as soon. The node keeps the empty file open, and saves a token that later appears in it, unless another has been written meanwhile. To write in place would mix the two tokens, and to leave the file empty would void new sheets at the next start.

**Test.** `TestATokenThatIsTypedSlowlyIntoItsFileIsKeptUnlessALaterOneWasWritten`.

**Cost.** Up to three open files. A token is still lost if the node restarts while it is being typed, and a malformed one that is typed so late is passed over in silence. Windows should refuse to replace the open file, so nothing is held there: that has not been run.
