# A quota that had been lifted went on costing messages

**Found by** the model that fixed [the brief full disk](brief-full-disk-drops-calls.md). In its test, 3,645 more were given up.

**Cause.** A quota that the disk's free room does not show was believed for a minute after its last refusal.

**Fix.** Once a second, a sync that has no own SOS asks for a quarter more than the quota, by `fallocate` on a file with no name. If that is granted, the quota is forgotten. It is done within the sync so that no other sync meets the room taken.

**Test.** `TestLiftedQuotaCostsNoMoreMessages`. No test has a kernel's real quota.

**Cost.** While a quota lasts, a seal can meet that moment, and is then tried again. Other systems still wait for the minute.
