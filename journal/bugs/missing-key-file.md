# Losing the file `identity` destroyed the spare key too (partly open)

A tester, which was a model, found it at `8177236a` with the script `missing_key_file_destroys_spare`. The next start made a new key, and wrote it over the sound copy. No file had the county's key.

**Cause.** Deleting that file is the documented way to take a new key.

**Fix.** The old copy is renamed `identity.replaced.*`, and the log says how to get it back.

**Test.** `TestANewKeyIsNotWrittenOverTheLastCopyOfTheOldOne`, which failed without the fix.

**What is left.** The node still starts with a new key, so the script still fails (`TestKnownBugLosingTheFileIdentityPassesForAWishForANewKey`). To mend it from the spare would silently keep a stolen or shared key for whoever follows the released manual. Left to try: mend it only where the folder is at its key's home, and has never heard a copy.
