# A running copy missed own messages that were being taken back

**Found by** the store's model, in seed 5006015 at `3aad1d37`.

**Cause.** A disk fault kept a start from taking in another history's own messages. The node did so a second later and deleted their file, which a copy had listed in place of the new one.

**Fix.** Such a file stays for a minute, unless the disk refuses writes for lack of room.

**Test.** `TestRunningCopyHasOwnMessagesThatAreTakenBackMeanwhile`.

**Cost.** A restart within that minute asks the application again what it has.
