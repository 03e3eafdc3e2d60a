# A restore swallowed her new SOS

**Found by** a model tester, on real nodes in Chromium. She cancelled, her node was restored from an earlier copy with no phone in reach, and she sent a new SOS.
The page said Saved. It went as an update of the revived call, which her cancel then closed everywhere, with no alert.

**Cause.** The page asked only the node whether a call was open, and asked once.

**Fix.** One rule, in `Caller.address`: an update that no open call can take becomes a new call, which repeats the old one's words.
- The browser remembers the calls that it ended or saw end, so a restored node cannot revive one for it. This needs no open page afterwards.
- The call is looked up before every try, so a wipe or a restore between two tries is noticed.
- An end that the browser never saw (a program's cancel, then a restore) is caught afterwards: the board marks an update that came after its call's end, and the page sends it again, under a key
  that every tab shares, and says so.

Letting a later update undo a cancel in the fold was rejected. Released nodes would disagree with new ones, and readers have been told that a cancel is final.

**Tests.** `TestSOSAfterARestoreIsNotPutInHerCancelledCall`, `TestNewsThatCameAfterAnEndIsSentAgainAsACall`, and `TestNewsBeforeAnEndStaysEnded` for the reverse.
**Cost.** One more board request for each retry of an update. No format changed.
