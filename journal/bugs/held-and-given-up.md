# After a kill while thinning, messages count as both held and given up (gone with its design)

**Found by** a tester, a model, who killed a full node and started it with a higher limit. `messages` and `given_up` came to 57 to 93 more than had been sent. History's own gaps were right. `a28b1ab` does the same.

**Cause.** A round makes its keys durable in the memory before it replaces the segment. After a kill between the two, the bodies stay, and `given_up` counts the memory.
That lasts until the segment is thinned again, which under the same limit is at once.

**Test.** `TestKnownBugKillWhileThinningCountsMessagesAsHeldAndAsGivenUp`.

**No fix was built.** A start after a restore takes such keys out of the memory (`fitMemory`), and could do so after a kill too. But it sets the whole memory aside if that does not fit
or cannot be written, which shuts the inbox. On a full disk that is worse than a count which is a little high.

**Test today.** `TestPowerCutAtEveryStepOfGivingUpSpace`. The tests that are named above are gone.
