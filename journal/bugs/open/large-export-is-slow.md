# A large export is slow

**Status.** Open: speed

**For users.** An export of 200,000 calls takes 7 to 9 s on a busy machine.

**Tests.** None, since it is a matter of speed. Time `floodlight export`.

**Notes.** An export of 200,000 calls takes about 1.5 times as long as `b099ad5`'s. That is an estimate, from two separate timings. [Its profile is flat](../../design/index-of-calls.md#two-slow-readers).
