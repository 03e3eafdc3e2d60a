# A clock that was set back into a forgotten span went unheard

**Found by** a model author, as the price of [the list of senders](../design/forgotten-senders.md). A neighbour's live SOS was neither shown nor counted.

**Cause.** Its time was before that of a message of the same sender that the phone had given up. So it might have been a repeat from a paused neighbour, and was only relayed.

**Fix.** A pause of minutes costs a neighbour its links, so a live repeat is never that old. A live message that is over five minutes before its sender's latest goes into history, where the page and the calls show it,
and the inbox counts it in `given_up` (`Senders.Doubts`). That was already the rule [after an upgrade](upgrade-hides-slow-clock.md). It also covers a slow clock whose sender has dropped off a full list.

**No fix for the rest.** Two pasts leave the same folder, since it is finite: in one the phone has handed this message over and forgotten it, and in the other it is new. So the inbox can never hand it over.
Catch-up cannot even show it, since there the neighbours' old messages are nearly all repeats. The sender cannot help: a later time would be a false one, and a new flag would make released nodes close the link.
A clock that is under five minutes behind its own latest is still unheard, which takes a phone that remembers less than that.

**Tests.** `TestClockThatIsSetBackIsShownAndCounted`. `TestKnownBugClockThatIsSetBackIsNotCaughtUpOn` is expected to fail.

**Cost.** A hostile neighbour can put a long forgotten message into history again. It is not handed over.
