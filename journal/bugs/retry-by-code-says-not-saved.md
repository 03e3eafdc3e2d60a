# A retry by code got 404 once its call was given up

**Found by** a model tester, with `retry_by_code_says_not_saved`.

**Cause and fix.** A code named only calls that can be shown. For an act, it now also names the one id under which replies are left.

**Test.** `TestARetryByCodeFindsItsActOnceTheCallIsGivenUp`.
