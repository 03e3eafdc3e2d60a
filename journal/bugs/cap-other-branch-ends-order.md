# An alert ended an order that it did not follow

**Found by** a model tester, attacking [the fix for chains](cap-order-outlasts-end.md), which caused it. A flood warning split into an evacuation and a notice to boil water. When that was widened to the evacuated area, the order went.
A first fix left it so for an order that had ended in part. A seeded model then found more of the kind: a fast clock's Update that was read after its successor, and a Cancel for an area
that an update had dropped, read before the alert that named it. Another model tester found that a second reading did not apply a spare desk's Cancel.

**Cause.** A desk remembered only the first alert of each chain, and noted on each alert where it had ended. It guessed the rest from times, and each order of reading had a rule of its own.

**Fix.** Each alert leaves one record: its references, areas, events, and when it was read. What has ended is worked out afresh from the records (`internal/capxml/chain.go`), so for references no clock and no order of
reading counts. Clocks are left only [for senders that name their first alert alone](cap-fast-end-kills-order.md). An end "in other words" waits until every alert before it has been read.
Notes of an earlier release are read as records (`earlier.go`).

**Tried first.** Records alone. A model tester showed that a cut-off spare's later record of an alert could undo a Cancel, and that a desk of the release before could not finish what a newer one had narrowed.
So the first reading's record wins, a narrowing is still noted beside its notice, and a notice whose text has no area left ends (`TestASparesLaterReadingUndoesNoEnd`, `TestANarrowedNoticeEndsAtADeskThatLacksTheRecords`).

The areas of an earlier end also passed for those of a warning, so a second all-clear for "All areas" ended nothing (`TestASecondEndInTheSameOtherWordsEndsTheSecondOrder`).

A record kept only 250 areas, so a larger Cancel that was read first left some standing (`TestAnEndForMoreAreasThanAMessageHoldsIsRememberedWhole`).

A later model tester found three more ways in which an end for one area took another's order: a paragraph of the sender's own that began "Area:", an all-clear that referred to nothing, and a mixed Alert that was never sent
(`TestAnEndForOneAreaLeavesTheOrderForAnother`). An end that also referred to an unrelated or a missed alert left an update standing in silence, and now fails.

**Weighed.** A message for each reference, under the earlier alert's topic, needs no scan of all records, but a weather alert has up to 200.

**Tests.** `TestNoticesAreThoseOfAPlainModel` (400 stories of branches, areas, clocks, cut sends and orders of reading; 5,000 passed once), `TestAnUpdateLeavesAnOrderOnAnotherBranchThatHasEndedInPart`,
`TestAnUpdateAboutAnotherEventLeavesAnOrderThatItDoesNotReferTo`, `TestReadingAgainEndsWhatDesksThatWereCutOffLeftStanding`, three rows of `TestSequencesComeToTheSameInAnyOrder`, and `TestAlertsFollowWhatAnEarlierReleaseNoted`.

**Cost.** One more message and topic for each alert, and none for traces. Each `notice cap` reads all of the office's records, which took 2 s for 20,000. A desk of an earlier release does not read them, so it may send an area that a newer desk has seen ended, or miss a chain that runs through a Cancel.
A Cancel that words its area otherwise, in a chain whose start the desk never got, now fails and ends nothing. For alerts that an earlier release relayed, only the chain's first is known:
with the old program reading a part of each story, 3 of 2,400 still lost an order, all with branches and read out of order.
