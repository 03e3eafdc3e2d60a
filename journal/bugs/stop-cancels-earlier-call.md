# "Do not send" cancelled an earlier, real call

**Found by** a model tester. She called for a neighbour, repeated the same words with her node down, and stopped the repeat. The first call was cancelled for good.

**Cause.** A try with no answer has no id, so the page looked for a call with the same words.

**Fix.** The browser keeps the ids of the calls that it made and did not stop. None of those is ever recalled, and nothing is while an equal letter still waits for its id.
What is left can only be the stopped one. The page cannot work the id out, as that needs the node's secret key. A mark in the trailer would have changed the format, and
would not cover calls stopped before the upgrade.

**Test.** `TestStoppedRepeatCancelsNoEarlierCall`. **Cost.** 200 ids in the browser's storage.
