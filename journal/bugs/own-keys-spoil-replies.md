# A program's own `priority` key turned its replies and notices into calls

**Found by** a model tester. With `"priority":"high"` in each trailer, which `7fbccfa` ignored, a cancel, a close and an order read as new open calls after the upgrade.

**Cause.** The four keys that notices have gained were strictly typed, and were decoded for every act.

**Fix.** A value of another type is ignored, as for the other later keys. So is a priority other than 1 or −1.

**Test.** `TestAProgramsOwnUseOfALaterKeySpoilsNoBody`, which tries every key that the trailer has gained. **Cost.** None.
