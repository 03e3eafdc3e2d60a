# A crew could never take a call that an office unknown to it had reopened

**Found by** a model tester, with `claim_never_counts_after_reopening`.

**Cause and fix.** A claim listed only the closes that its own node trusted. It now lists the others too.

**Test.** `TestAClaimCountsAfterACloseThatItsNodeDoesNotTrust`.
