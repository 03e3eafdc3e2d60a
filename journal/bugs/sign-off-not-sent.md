# Signing on or off sent nothing

**Found by** a model tester (`sign_on_and_off_not_sent`). A restored boat signed off and stayed free. A forgotten crew signed on and stayed unlisted.

**Cause.** A word was left out if the node's last was the same. A backup can lack a later one, and the last can be struck.

**Fix.** Only a word of this run spares another, and a struck sign-on does not.

**Test.** `TestARestoredBoatSignsOff` and `TestAForgottenCrewSignsOnAgain`, which failed before.
