# A Cancel for one area that was read in the middle of its order ended all of it

**Found by** a tester, a model, on real nodes. Both commands exited 0, and reading both again did not bring the order back. Read one after the other, in either order, the rest stood. `a28b1ab` loses it too.

| the order | the Cancel | lost, of parallel readings | with the fix |
| --- | --- | --- | --- |
| two blocks with different `expires` | spelt exactly | 15 of 71 | 0 of 117 |
| one notice of three parts | respelt | 12 of 30 | 0 of 102 |
| 100 areas, so that its record takes two messages | respelt | 5 of 57 | 0 of 47 |

It also came, with no race, if the order's command was cut off at that point.

**Causes.** An order takes several messages, and nothing in the first said that more follow. The Cancel named no area that was known yet, so it was taken for the whole in other words. [An earlier fix](cap-respelt-in-parallel.md) covers only a notice that was sent already narrowed.
And where the Cancel did name the one notice that had been sent, its withdrawal passed for that of the whole alert, so the repeated command sent no more.

**Fix.** An alert now begins with a hidden message, its opening, that gives its areas and how many messages its record has. Until those have come, an end that names none of the known areas leaves the order standing. Its command waits two seconds for the rest, and then exits 1.
The order's own command, going on or repeated, ends what has ended and sends what has not. The same holds for a Cancel whose own long record is unfinished.

| tried or weighed | why not |
| --- | --- |
| Count every order with no record as unfinished (the tester's attempt) | It missed the long record, and left every order of a release with no records standing after an end in other words. |
| Put the count in the first notice | A long notice would be cut at other places, and [released nodes mix such editions](notice-editions-mixed.md). |
| Send the record first | Another reading could end an order in favour of one that was never sent. |

**Old against new**, on real nodes, with random chains of two to four alerts:

| read | chains | before | after |
| --- | --- | --- | --- |
| one at a time | 238 | | the same notices and exit codes |
| in turns with three earlier releases | 244 | | the same notices and exit codes |
| all at once | 162 | 1 lost an area, 5 exited 1 needlessly | 0 and 1 |
| one cut off, and repeated last | 218 | 9 lost an area | 0 |
| the same, before it is repeated | 218 | 17 had an ended area standing | 31 |

That first version had two regressions, which a tester found: [a replaced alert held up its chain](cap-cut-off-blocks-chain.md), and [a full desk misread an opening](cap-opening-outlives-record.md).

**Tests.** `TestAnOrderAndAnEndComeToTheSameIfOneIsReadInTheMiddleOfTheOther` and the others in `opening_test.go`.

**Cost.** One more message of about 100 bytes for each alert but a small Cancel. It takes a place among the withdrawals that a full node keeps, and among the topics that a node remembers. An order whose command was cut off outlasts a Cancel for everything in other words until that command is repeated.

**Left.** A spare desk that gets an order's notice before its opening, and reads the Cancel in that moment, does as before. So does any desk with an order that an earlier release was sending.

**Test today.** `TestNoticesAreThoseOfAPlainModelHoweverAlertsAreRead`. It reads generated alerts shuffled, interrupted, at once and again, some from wrong clocks. The tests that are named above are gone.
