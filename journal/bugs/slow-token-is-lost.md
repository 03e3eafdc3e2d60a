# A token that is typed slowly into its file is lost (open)

**Found by** a model tester (`slow_token_write`): `cat > desk.token`, with the token pasted 4 s later.

**Cause.** The file is empty at two looks, so [it gets a random token](bad-new-token-in-silence.md). That is renamed into place, and the operator's words go to the old file.

**Not tried.** To write in place would mix the two tokens. To leave the file empty would void new sheets at the next start. To undo that fix would keep a stolen token working.

**Test.** `TestKnownBugATokenThatIsTypedSlowlyIntoItsFileIsLost`.
