# A stale close of a row closed only its duplicates

**Found by** a model, from reading.

**Cause and fix.** Each call was judged alone, so the main caller's news kept only her own open. A close that its own node can see to have missed her news now goes to no duplicate (`TestAStaleCloseOfARowClosesNoneOfItsCalls`).

**News that is still on its way.** When that reaches the desk which closed the row, [the desk reopens](../design/follow-ups.md) the duplicates that the same close ended. Her node marks an update `after_end` if a close had reached it, trusted there or not, and such news reopens only her own call.

**Tests.** `TestACloseThatCrossesTheMainCallersNewsLeavesHerDuplicatesOpen`, `TestNewsAfterACloseReopensOnlyHerOwnCall`, `TestNewsAfterACloseThatHerNodeDoesNotTrustReopensOnlyHerOwnCall`. Also run beside a real `8177236a`, with the desk restarted in between.

**Cost.** About 17 bytes in an update that reopens a call. An earlier release marks nothing, so any update of its that a row's close has missed reopens the row. The duplicates stay closed until that desk has her news.
