# Losing the file `identity` cost a desk the county's key

A tester, which was a model, found it at `8177236a` with the script `missing_key_file_destroys_spare`. The next start made a new key, and wrote it over the sound copy. No file had the county's key.

**Cause.** Deleting that file is the documented way to take a new key, when a copy of the folder shares it.

**Fix.** A node that trusts its own key, and whose folder has never been elsewhere or heard a copy, makes the file again from the spare. Any other takes a new key, renames the spare `identity.replaced.*`, and logs how to get it back.

**Tests.** `TestADeskKeepsItsKeyThoughTheFileIsLostUnlessItHasACopy` and `TestANewKeyIsNotWrittenOverTheLastCopyOfTheOldOne`, which each failed without its part. The script now passes.

**What is forced.** Elsewhere a lost file and a deleted one leave the same bytes, and programs that follow the released manual delete it to get a new key.

**Cost.** To give such a desk a new key, delete `identity.spare` too.
