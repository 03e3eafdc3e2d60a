# A follower that crosses damage on a full node is not told of what is then given up there (gone with its design)

**Found by** a model, with a tester's script of flaky reads. In 6 runs of 8 a follower's messages and counts came to less than the node had had. Since [flaky reads are tried again](flaky-reads-written-off.md), they did in none of 6. The cause below was shown on the fake disk, and not traced in those runs.

**Cause.** A stretch that is [written off](long-read-error.md) is passed in silence, since its messages are to come again at the end. If it reads well again and is thinned first, they are counted at their old place, behind that follower. `damaged` in the status does show the loss.

**Test.** `TestKnownBugFollowerThatCrossesDamageIsNotToldOfWhatIsThenGivenUp`.

**An attempt that failed.** Thinning kept every sound message in a hole until it had been taken back. This test then passed, and the counts were exact in a story where a fifth of the reads failed.
Where half failed, most of the log was holes. Thinning freed nothing, so there was no room to take them back in, and it went round for ever. To set them down as pinned instead would leave that folder full for good.

**Not built.** To drop them uncounted would leave the readers that are behind untold as well.

**Test today.** `TestDamagedMessagesAreCountedOnceThoughTheyAreGivenUp` and `TestDamageHidesNoCountOfWhatWasGivenUp`. The tests that are named above are gone.
