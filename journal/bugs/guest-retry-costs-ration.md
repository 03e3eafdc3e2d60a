# A resident's retries used up her ration

**Found by** a model tester. The seventh repeat of one saved SOS got 429, and so did her next call.

**Cause and fix.** The ration was charged before the key was looked at. A repeat of a key, kind and body is now free for an hour.

**Test.** `TestRetriesOfOneCallCostOneRation`. **Cost.** About 100 bytes for an hour for each message of a guest.
