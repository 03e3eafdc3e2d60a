# A large export is slow

**Status.** Open: speed

**For users.** An export of 200,000 calls takes about half as long again as it could.

**Tests.** None.

**Notes.** An export of 200,000 calls takes about 1.5 times as long as `b099ad5`'s. That is an estimate, from two separate timings. [Its profile is flat](../../design/index-of-calls.md#two-slow-readers).
