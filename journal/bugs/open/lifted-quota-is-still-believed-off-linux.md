# A lifted quota is still believed off Linux

**Status.** Open: disk

**For users.** Off Linux, a node can keep its limit on space low for a minute after a quota is lifted.

**Tests.** `TestKnownBugLiftedQuotaCostsMessagesWhereTheSystemCannotTell`.

**Notes.** Off Linux, or with no `fallocate`, a lifted quota can keep the limit low for a minute. [The full account](../lifted-quota.md).
