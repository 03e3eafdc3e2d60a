# A row of 200 calls could take no act

**Found by** a model tester, with `many_duplicates_refuse_acts`.

**Cause and fix.** Its version outgrew a request. Past 4,000 bytes, a place in the node's history now covers the rest.

**Test.** `TestALargeGroupsVersionFitsARequestAndCoversWhatWasSeen`. **Cost.** At another node, that part of a version covers nothing.
