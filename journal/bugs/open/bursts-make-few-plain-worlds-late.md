# Bursts make a few plain worlds late

**Status.** Open: late

**For users.** A burst that takes nearly 30 s of the radios' time can make messages late, as in a few [random worlds](../../../docs/engineer/performance.md#random-worlds).

**Tests.** `TestKnownBugAFewPlainWorldsAreLate`.

**Notes.** [Plain worlds 122753 and 700044](../late-worlds.md) are late, by bursts that nearly fill the deadline. So are 8100238 and some hard worlds, by up to 100 s. No one mechanism is the cause.
