# A close that read a retry covered all that its first try knew of

**Found by** a model tester, with `close_covers_unseen_plea`.

**Cause and fix.** Tries were merged under the first one's knowledge, and hearsay counted even in a short list. Each try now keeps its own, and hearsay counts only in a full list.

**Test.** As for [the unread plea](close-covers-unread-plea.md).
