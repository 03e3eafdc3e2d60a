# After a rollback the inbox command refused its state file

**Found by** a model tester. 7fbccfa's `inbox` exited 1 with "damaged at byte N" at every run.

**Cause.** The file had gained two kinds of record: one for a torn line of output, and one that says that the command leaves out repeats itself.

**Fix.** The first now has the tag zero, which earlier releases pass over.

**Not changed.** The second, which is the one that the tester met. It follows a restore of a folder that had no room for the list of ids, and the node then hands old messages over again.
7fbccfa would print them twice, so it must refuse the file. It was stuck at that restore too.

**Test.** `TestInboxBeginsALineAfterItsOwnFragment`. **Cost.** 17 bytes for a torn line.
