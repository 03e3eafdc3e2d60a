# A start on a disk that was briefly full gave calls up at once

**Found by** a model tester (`start_on_full_disk_drops_calls`). Two seconds cost a desk over 3,000 of 20,000.

**Cause.** The limit waits only after a sudden fall, and a start had no earlier limit to fall from.

**Fix.** A start begins from the folder's own limit.

**Test.** `TestStartOnADiskThatIsNearlyFullForAMomentCostsNoMessage`.

**Cost.** On a disk that stays short, a node leaves room for other programs only a minute after its start.
