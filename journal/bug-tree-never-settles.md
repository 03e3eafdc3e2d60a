# In one mesh in a thousand a phone changes parents for ever (open)

**Found by** a model, with more seeds of the tree's random test: 4 of 6,000. No loop forms, and no promise is known to break by it, but each move costs duplicates or pulls.

**Cause.** A phone has two parents of nearly one distance, and changes between them at each heartbeat. By a model's reading of the traces, its move changes their subtrees' heights, and so their tolls at a common ancestor.
Over slow links that comes back a heartbeat late, when the phone has moved again.

**What failed.** To stay three heartbeats at the first return to a parent slowed ordinary settling, which the script `fan-out` showed.
To stay at the second return in a row settled all of 9,000 meshes. But it shifts the timing of nearly every run, and `overload` world 3 of `TestHardFamiliesKeepEveryPromise` was then 3 s late.
Of 2,289 new worlds one missed, and none had before; that one fails on 21 of 30 other draws without the change, and on 18 with it. So it is probably no worse, but it gains no promise, and was undone.

**Test.** `TestNobodyChangesParentOnceAMeshIsStill`, which is expected to fail.
