# Some moves of the page did not guard against taps

**Found by** reading, while looking for whatever could make the browser tests fail on a busy machine.

**Cause.** Only parts of a redraw settled the buttons that they moved. The scroll to a call that had just been sent, the lists above other buttons, the panel's own
buttons and another tab's typing did not, so a tap could land on a button that had just slid under it.

**Fix.** A whole redraw is one steady change. The tests' `Click` had two faults of its own. If the machine stalled for 1.2 s between press and release, a tap on SOS
became a hold. If it stalled past 0.7 s between aim and tap, the page had rightly stopped guarding, and the miss ended the test. It now ends the press at once, and undoes and repeats
a miss that comes later than 0.7 s. A miss within that time still ends the test.

`TestPleaAfterAnUnsentEndIsANewCall` failed twice under the race detector and heavy load. The first output was lost, and my guess was a tap that became a hold. The second showed a tap that hit the footer:
a growing outbox lies over the page for 0.7 s, and then the footer takes its room and its own padding too, without warning. That padding is now the outbox's.
`TestTapReachesAButtonThatTheOutboxHasJustCovered` checks that no strip is left.

**Test.** `TestButtonThatABarMovesIgnoresTaps`. **Cost.** None: a poll now measures the page twice, and not six times.
