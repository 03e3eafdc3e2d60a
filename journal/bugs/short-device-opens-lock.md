# A guess at a guest's short `device` ended her call from any node

**Found by** a model tester, from reading. It came with [the lock](cancel-after-wipe-untold.md).

**How it showed.** A program gave its guest the device `ann`. Another `ann`, at any shelter, could cancel her call. In `8177236a` that worked only at her own shelter.

**Cause and fix.** Any device made a lock. Now only one of 16 bytes or more does, as the page's is, and a node makes no proof from a shorter one.

**Tests.** `TestAShortDeviceEndsNoCallFromAnotherNode`, `TestACallThatWasLockedWithAShortDeviceKeepsItsIDAndYieldsToNoGuess`.

**Cost.** A guest with a short device cannot end her call after a wipe, as in `8177236a`. A reader cannot tell which locks `3aad1d37` made from short devices, so a hand-written proof still opens those. No node can tell that a long device is easy to guess.
