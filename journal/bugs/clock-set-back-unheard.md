# A clock that was set back into a forgotten span went unheard

**Found by** a model author, as the price of [the list of senders](../design/forgotten-senders.md). A neighbour's live SOS was neither shown nor counted.

**Cause.** Its time was before that of a message of the same sender that the phone had given up. So it might have been a repeat from a paused neighbour, and was only relayed.

**Fix.** A pause of minutes costs a neighbour its links, so a live repeat is never that old. A live message that is over five minutes before its sender's latest goes into history, where the page and the calls show it,
and the inbox counts it in `given_up` (`Senders.Doubts`). That was already the rule [after an upgrade](upgrade-hides-slow-clock.md). It also covers a slow clock whose sender has dropped off a full list.

**The reader can do no more.** Two pasts leave the same folder, since it is finite: in one the phone has handed this message over and forgotten it, and in the other it is new.

**Fix at the sender,** after a model's audit. A node whose clock is a minute to a month behind its own latest message dates the next just after that one (`dates.go`).
It does so only if most of the senders among its last 256 arrivals have dated a message nearer to the old time than to the new. So a fast clock that is put right gives true dates at once.

**Tests.** `TestClockThatIsSetBackIsShownAndCounted`. `TestSOSFromAClockThatWasSetBackReachesAForgetfulPhone` handed nothing over without the second fix. `TestFastClockThatIsPutRightGivesTrueDatesAtOnce` guards the other side.

**Cost.** A hostile neighbour can put a long forgotten message into history again. It is not handed over. Until the clock has caught up, a message's `sent` lies between the clock's time and the true one.

**Left** (`TestKnownBugClockThatIsSetBackIsNotCaughtUpOn`). A sender now [asks its neighbours for the time](fast-clocks-stay-fast.md) too. One that has heard nobody else, and has nobody to ask, has the same folder whether its clock was right before or is right now. To date ahead regardless would keep every corrected clock wrong.
A notice keeps the clock's date, since its end is given by the same clock. So does [a station's word](station-hides-its-slow-clock.md).
