# A stale close of a row closed only its duplicates

**Found by** a model, from reading.

**Cause and fix.** Each call was judged alone, so the main caller's news kept only her own open. A close that its own node can see to have missed her news now goes to no duplicate. If her news is still on its way, the duplicates are closed, and can be reopened.

**Test.** `TestAStaleCloseOfARowClosesNoneOfItsCalls`.
