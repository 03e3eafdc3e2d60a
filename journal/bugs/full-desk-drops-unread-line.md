# A full desk gave up a message that nobody had read

**Found by** a model tester. A desk with `--max-bytes 8MB` had "need insulin" unread when 6,000 SOS came. The line and its alert went, while the shelter went on showing "arrived, not read yet".

**Cause.** A full node kept open calls and notices. A line of a thread is neither.

**Fix.** The ranker that lists a node's own open calls adds the lines that wait for somebody there, each with its key if that came apart. They rank as new calls of normal danger, and senders take turns, so one station cannot push others' calls out. A stranger's rank lowest.

**Not chosen.** To find them in the survey, which would let relays keep them too. It would state a second time who is in a thread and what has been read.

**Limits.** Only the index knows of threads. If it is over 5 s behind, the last list stands, and just after a start that is empty. Calls with a life in danger that fill a quarter of the folder still come first.

**Test.** `TestAFullNodeKeepsTheLinesThatNobodyHasRead`, which failed with the fix taken out.
