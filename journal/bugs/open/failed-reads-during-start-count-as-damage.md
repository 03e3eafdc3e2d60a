# Failed reads during a start count as damage

**Status.** Open: lost

**For users.** Reads of one file that fail for over 5 s during a start count as damage, and a program that follows history later gets those messages again. Replace the disk, and go by ids.

**Tests.** `TestKnownBugReadsThatFailDuringAStartAreDamage`.

**Notes.** Reads of one file that fail for over 5 s during a start, or of any for over a minute, count as damage, and a follower later gets those messages again. [The full account](../long-read-error.md). A minute for a start's log kept an SOS out. A start that saves SOS before it has read its log would mend this, and the dead sector below.
