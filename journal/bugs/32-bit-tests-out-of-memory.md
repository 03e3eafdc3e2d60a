# The store's 32-bit tests ran out of memory

**Found by** CI, twice in two runs. An earlier failure in the same step had hidden it.

**Cause.** Thirty-two tests at once, each with fake disks in memory, and a collector that lets the heap double. The newest tests took that past the 4 GB that a 32-bit program can address.

**Fix.** That step runs six tests at a time, and tells the collector to stay under 2 GiB. No test has changed. Two runs both passed, with a peak of 2.05 GB.

**Cost.** Under half a minute of CI.
