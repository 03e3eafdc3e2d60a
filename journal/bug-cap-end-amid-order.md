# A Cancel for one area that is read in the middle of its order ends all of it (open)

**Found by** a tester, a model, on real nodes. Both commands exit 0, and reading both again does not bring the order back. Read one after the other, in either order, the rest stands. `a28b1ab` loses it too.

| the order | the Cancel | lost, of parallel readings |
| --- | --- | --- |
| two blocks with different `expires` | spelt exactly | 15 of 71 |
| one notice of three parts | respelt | 12 of 30 |
| 100 areas, so that its record takes two messages | respelt | 5 of 57 |

It also comes, with no race, if the order's command is cut off at that point.

**Cause.** An order takes several messages, and nothing in the first says that more follow. The Cancel names no area that is known yet, so it is taken for the whole in other words. [An earlier fix](bug-cap-respelt-in-parallel.md) covers only a notice that was sent already narrowed.

**An attempt.** The tester had every order with no record count as `early`. The first two rows then lost 0 of 143. But the third stayed, and so did the loss where the Cancel names the area of the notice that a cut-off command did send.
It would also leave every order of a release with no records standing after an end in other words. It was not kept.

**Tests.** `TestAnEndThatIsReadBetweenAnOrdersTwoNoticesLeavesTheOther` and `TestARespeltEndThatIsReadInTheMiddleOfALongRecordLeavesTheRest`.
