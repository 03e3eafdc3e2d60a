# A key just after a dialog had closed did nothing

**Found by** one failure of `TestAJobThatIsGivenAgainCanBeAcknowledged` on a busy machine: the desk's second **A** opened no dialog. It did not repeat in 64 runs, so that this was its cause is inferred.

**Cause.** A dialog gives the keyboard back to what had it, but the page's body cannot take it. So the hidden field kept it until the next frame, and keys in a field are not shortcuts.

**Fix.** A dialog that closes lets go of the keyboard.

**Test.** `TestAKeyJustAfterADialogIsNotLostInIt`, which failed without it. **Cost.** None.
