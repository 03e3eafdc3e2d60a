# An outdated notice stands where a CAP sender's references do not settle it (gone with its design)

**Found by** model testers. It came with [the rework of chains](cap-other-branch-ends-order.md) and [its rule for clocks](cap-fast-end-kills-order.md). The command exits 1 and names the notice.

**Cause.** Each story has a twin with the same references, times and order of reading, in which the order still holds.

| the notice has ended | its twin, in which it holds | test, expected to fail |
| --- | --- | --- |
| Alerts that refer only to the first are read out of order | A fast clock's all-clear, and then a new order | `TestAlertsThatReferOnlyToTheFirstComeToTheSameInAnyOrder` |
| Such an update changes its `event` | An order to evacuate, and then one to boil water | `TestAnUpdateThatChangesItsEventEndsTheOneBefore` |
| A Cancel rewords its area, and the first alert was missed | A Cancel for an area that the update had dropped | `TestAnEndInOtherWordsEndsAnOrderWhoseFirstAlertWasMissed` |
| A Cancel refers to the first alert and to a missed one | The missed one began another branch | `TestAnEndThatRefersToAMissedAlertEndsTheUpdateBeforeThat` |

**Measured** on real nodes, with 40 generated chains of each kind. The figures are right / an outdated order stands / an order that holds is lost.

| chains | `e3c66b8` | `5668655` | now |
| --- | --- | --- | --- |
| refer to the first, in order | 40 / 0 / 0 | 40 / 0 / 0 | 40 / 0 / 0 |
| the same, shuffled | 40 / 0 / 0 | 24 / 16 / 0 | 24 / 16 / 0 |
| the same in order, with a clock that is fast at times | 28 / 2 / 10 | 30 / 10 / 0 | 30 / 10 / 0 |
| the event changes | 40 / 0 / 0 | 34 / 6 / 0 | 34 / 6 / 0 |
| another event beside an order | 12 / 0 / 28 | 40 / 0 / 0 | 40 / 0 / 0 |
| [one Cancel for two chains](cap-end-for-two-chains.md) | 40 / 0 / 0 | 0 / 40 / 0 | 40 / 0 / 0 |
| the first alert is missed | 25 / 7 / 8 | 29 / 11 / 0 | 29 / 11 / 0 |
| refer to all or to the last, shuffled | 40 / 0 / 0 | 40 / 0 / 0 | 40 / 0 / 0 |

So `e3c66b8` was right in the second and fourth rows by the very guesses that lost orders in the third and fifth. Now every outdated order in these is named; `e3c66b8` left 8 in silence.

**Tried.** Letting an update about another event end one that only repeats the first alert's event and areas, unless that has a high priority. It mended 1 of the 6, and silently ended an order in 5 of 40 chains of the fifth row. It was taken out.

**Also tried.** Taking an end with the very outline of an order for the same place, which [records now hold](cap-area-spelt-otherwise.md). It mended the third story where both have one polygon. It also ended the order in its twin, with exit code 0,
if the Cancel for the dropped area carries the polygon that is still warned, or the sender gives all its alerts one outline. It was taken out. A geocode is no better, since two towns can share one.

**Test today.** `TestAnOrderInDoubtStandsWithTheOtherWordsBesideIt`. An order in doubt now stands, and the desk is asked. The tests that are named above are gone.
