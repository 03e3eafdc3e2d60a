# One list of known issues

**The problem.** Open bugs were kept by hand in two places: 66 lines in the README, which were 70% of its words, and 105 rows in a table of the journal. One line stood for several rows, so neither could be checked against the other. A fault of inodes came before spam. Of the 389 commits before `d15e774e`, 120 edited the table and 101 the README. Two tests of known bugs were in neither.

| option | verdict |
| --- | --- |
| Keep the table, and shorten the README | Every change would still edit one shared file, and users would have no full list in their own words. |
| A header in each bug's existing file | Many open bugs had no file, and some files hold a fixed bug and what is left of it. A reader would have to open over 1,000 files to find the open ones. |
| **A folder of open bugs, and a list that is made from it** | Chosen. Each row became a file, with its line for users. A conflict in the list is settled by making it again. |
| Make the README's ten too | Not taken. Several of them join two bugs, and their order is a judgement. A test checks that each is still open. |

The generator's tests fail if the list is stale, if a file names a test that does not exist, or if a `TestKnownBug` has no file.

**Bugs with no test.** Six got one, and each showed at the first try. A starved machine moved to [the limits](../limits.md). Missed aims for speed have none, since speed belongs in benchmarks. [Slow syncs](../bugs/slow-syncs-make-full-relays-late.md) showed only on real nodes.

**Fixed bugs whose tests had gone.** There were 13. Nine had gone with their mechanism, and say so. Four were of the old store, and got new tests, which the present one passed at once. So nobody has seen those four fail.
