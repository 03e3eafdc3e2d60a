# A helper with the desk's token counted twice

**Found by** a model, from reading.

**Cause and fix.** `/v1/calls` hashes its device, and `/v1/messages` did not. A raw answer now goes under the hash if that has answered the call, or has signed on. A retry goes as its first try did.

**Test.** `TestAHelperWithTheDesksTokenCountsOnceByEitherRoute`.
