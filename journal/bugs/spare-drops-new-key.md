# A restore left out a key that nobody had removed

**Found by** a model tester (`spare_drops_new_key_as_removed`).

**Cause.** Every key that a later list lacked passed for removed, though a spare may never have had it.

**Fix.** Each edit notes the list's keys in `trust/known.txt`, and a restore merges that file. Of another folder's backup, only those keys can stay out.

**Test.** `TestASpareTakesAKeyThatItHasNeverHad`, which failed without the fix.

**Cost.** One more file. A key that was only ever added and removed by hand, in a spare that has also had `trust add`, comes back with another folder's backup. A folder with no such file goes by the dates alone, as before.
