# A recall missed the crew's claim on a joined call that was still on its way

**Found by** two model testers, the second with `unassign_misses_claim_on_duplicate.py`. The row ended up taken by the recalled crew.

**Cause and fix.** An `unassign` went only to those calls of a row that already showed the crew. It now goes to each one that the clerk has seen.

**Test.** `TestARecallCoversAClaimOnAJoinedCallThatIsStillOnItsWay`. **Cost.** One message for each duplicate.
