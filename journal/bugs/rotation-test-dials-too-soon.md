# The Bluetooth test of changing addresses failed by chance

**Found by** a run of `.ci/run`, in which `TestConformance/Rotation` waited in vain for its second link.

**Cause.** The test's. It slept for the addresses' 30 s, and then waited only for the called adapter's new one. The caller's comes a moment earlier or later. From its old address it makes a second connection that the other kernel ignores, as one that it has.

**Wrong guess.** [The emulator's numbers](emulator-repeats-connection-numbers.md) again.

**Fix.** The test waits until both addresses have changed. Its steps and checks are as they were. With the caller's change put off by 45 s, it failed in 4 runs of 4 before, with the same words from the kernel, and in none of 4 after.

**Not tried.** Whether a real node's dial meets this, if it calls a neighbour's new address from its own old one. It would still have its first link.
