# Five seconds on a stale clock made every call wait for days

**Found by** a model tester (`stale_boot_clock_spoils_waits`). A desk started 3 days behind, and was put right at once. Earlier calls had then waited 72 hours, and stations were as long silent. Putting a fast clock right restarted the waits instead.

**Cause.** [No message is dated after one that follows it](clock-set-back-buries-calls.md). That is good for the order of a list, but was also taken for the time.

**Fix.** If the node's clock has gone back past a call or a station's word by over 2 minutes, its sender's date is used, where that agrees with the node's clock before or after. The wait is marked as unsure.

**Test.** `TestAWaitOutlastsAWrongClockAtTheDesk`. Its author did not see it fail. A second model later took out each of five parts of the fix, and it failed each time.

**Still open.** The node's own calls have no second clock, and are only marked. Earlier claims lapse, so their calls look untaken until the crews answer again. A history in which the clock goes back three days and returns has the very bytes of one in which the desk's and the crew's clocks were three days fast, were put right, and the desk was then off for that long. In the second the claim is three days old. No steady clock outlasts the start that shows this. A claim that wrongly counts keeps boats from a call, and one that wrongly lapses sends a second, so it lapses: `TestAClaimLapsesWhereTheClockHasGoneFarBackAndReturned`.

That was listed as a proof that no fix exists. A model reviewer moved it back: it holds only if the node was stopped while its clock returned. One that is running can see the jump by its steady clock, and [now records it](setting-desks-clock-ends-order.md). Tests: `TestClaimsOutlastAClockThatGoesBackForAMoment`, and `TestAFollowerHearsThatAClaimCountsAgainOnceTheClockHasReturned`. Claims from before a start on a stale clock look lapsed until that is set.
