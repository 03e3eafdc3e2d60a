# Four slow readers shut `/v1/latest`

**Found by** a model tester. `history --last 20` failed, with the false cause that 128 requests were waiting.

**Cause.** The answer was made whole in memory, so only four could exist, and each kept its place while its client read.

**Fix.** A request queues for the search, keeps only the places that it found, and writes them in steps like any page.

**Test.** `TestSlowReadersOfTheLatestKeepNobodyOut`. **Cost.** Each message is read twice.
