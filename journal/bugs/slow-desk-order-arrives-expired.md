# A slow desk's fresh order arrived as expired

**Found by** a model tester (`slow_desk_order_arrives_expired`).

**Cause.** An end is an absolute time by the desk's clock, and readers judged it by their own.

**Fix.** A node that hears a notice live, over 5 minutes after its date, moves its end by that lag, for exercises too. The page moves it only by as much as the desk is behind both the node and the phone: moving it at the node alone would have misled a right phone at a fast shelter. Relayed alerts keep their issuer's end.

**Test.** `TestASlowDesksOrderLastsAsLongAsItWasGivenFor`.

**In a catch-up** it still arrived as expired. The index of notices now keeps the times of each trusted key's latest live message, and an order that came late goes by that lag, whichever came first. The lag is not used if it would date the order after its arrival. A desk that is a station speaks every 3 minutes. Tests: `TestASlowDesksOrderLastsAfterACatchUpIfTheDeskIsEverHeardLive`, which failed before, and `TestAClockThatWentWrongAfterAnOrderDoesNotPutOffItsEnd`.

**Cost.** One entry for each trusted key. If a desk's clock goes slow long after an order, or is put right, a node that got that order late follows it, as the desk's own screen does.

**A node that has never heard the desk live** cannot tell. An order for 4 hours from a clock that is 5 hours slow has the same bytes as one that a right clock gave 5 hours ago, and a catch-up carries no ages. So no rule at that node can show the first and not the second.
It now says so, in place of "expired": the page, `notice list`, the API and `mobile` say that the order may still stand. That lasts until the desk is heard, or the order's span has passed since it arrived. To put it in force would sound every old order again at each new phone. A relay could pass on what it has seen of the desk's clock, but one of an earlier release does not, and nor can one that got the order late itself. Test: `TestALateOrderMayStandWhileNothingShowsItsDesksClock`, and `TestAnOrderThatMayStillStandIsNotCalledExpired` for the page.

**Still open.** That was listed as a proof that no fix exists. A model reviewer moved it back: it holds only for what a catch-up carries today. A desk knows how old its order is, and so does a relay that heard it live. `TestKnownBugASlowDesksOrderIsNotInForceAfterACatchUp` shows the bug.

**A desk in reach** that was no station could stay unheard for good. It now says that it is no station every 3 minutes, while it has a link and an order whose end goes by its clock: `TestADeskThatIsNoStationShowsItsClockWhileItsOrderStands`. No release lists that word. It costs as much air as a station does.
What is left is a node that is cut off from the desk. An age from a relay would be unsigned, so any phone could sound an old order again at each newcomer. That was judged worse than "may still stand", and was not built.

**A signed note from the desk** was looked at next, and not built. It would travel in a catch-up, as the note after a set clock does. But a slow desk learns its lag only from others. If any sender counts, strangers can have an old order sound at each newcomer. If only trusted keys do, it needs a second desk with a right clock. And a node that heard the order live would add that note's lag to the one that it had measured, so it needs a new field.
