# A helper on a copied folder signed as the caller

**Found by** a model tester. Two tablets came from one folder. One called, and the other took a new key. A helper's "resolved" there ended her call for good on every node.

**Cause.** The former key signed any update, cancel or "resolved" about any message under that key, whoever had sent either.

**Fix.** It signs only the caller's own word: from the call's device, or from a program with no device about what this very folder saved. I did not also require that a device's call was saved here,
since after a restore her call comes back from the mesh, and the page still shows it as hers.

**Test.** `TestFormerKeySignsOnlyForWhoeverSentUnderItHere`. An older test cancelled the other folder's call, which was this bug, and now cancels its own.

**Cost.** A program with no device cannot end a call that its folder lost in a restore, once the key has changed too. Nothing tells that call from the other folder's.
