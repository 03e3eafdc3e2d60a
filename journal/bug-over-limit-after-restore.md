# After a restore over a full folder, the node is over its limit for a moment (open)

**Found by** a tester, a model, in two records of requests under faults: `disk_bytes` was 5% and 14% over, for under a second. One run of `a28b1ab` did not show it, so it may be new.

**Cause,** which is a guess: the folder has the files of both until the node has thinned.

No fix has been tried, and there is no test.
