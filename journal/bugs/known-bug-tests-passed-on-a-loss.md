# Two tests of late worlds would have passed on a loss

**Found by** an auditor, which was a model. `TestKnownBugOverloadedHubsHoldStatusUp` and `TestKnownBugOverloadedWorldsOfUnequalRadiosAreLate` printed "it never came", and took that for lateness.

**Cause.** Their worlds ended before the late messages came, so they left out the check for losses. That check also read only each phone's first breach.

**Fix.** The worlds run for 300 s more, and every message must come. The judge now counts all the breaches whose message never came, so the other tests of late worlds are stricter too. None has a loss.

The longer runs show that these bugs are worse than they were listed. A status in world 9300013 took 87 s, and `unequal` 7140 broke reach 23,095 times.

The tests of late phones on Bluetooth, and of hubs in series, had the same gap. A run of theirs that ends with a message still owed is now repeated for 300 s longer, and fails unless that comes.
