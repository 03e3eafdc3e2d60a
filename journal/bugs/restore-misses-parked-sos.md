# A restore did not see an SOS that was only in the reserve

**Found by** a tester, a model, with `restore_takes_key_of_parked_sos.py`. It came with [the saving of SOS inside the reserve](busy-filler-on-xfs.md), and was in no release.

**Symptom.** A folder whose only own SOS was in its reserve took another node's backup without `--other-node`. With or without that, it kept no former key, so the caller's cancel got `not_yours`.

**Cause and fix.** `hasSent` read only the files of own messages. It now also looks for patches to those in the reserve.

**Test.** `TestRestoreSeesThatAFolderHasSentAnSOSThatIsOnlyInTheReserve`.
