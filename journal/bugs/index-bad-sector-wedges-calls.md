# A bad sector under the index stopped all lists

**Found by** a model tester (`bad_sector_wedges_calls`). They stayed stopped once the disk was well.

**Cause.** A fault in bbolt's mapping during a save left the index locked.

**Fix and test.** As for [a failed read](index-read-error-kills-node.md). Half of that test fails a read while there are changes to save.
