# A cursor from before the upgrade hid calls that the new rules free

**Found by** a model tester.

**How it showed.** Dispatch held as taken a call whose claim was two hours old, and as resolved one that a script had claimed.

**Cause.** A plain cursor was taken to have heard of every lapse up to its message.

**Fix.** It is given every open call with a lapsed claim, or with a claim by its own node's script.

**Test.** `TestAPlainCursorHearsOfTheClaimsThatNoLongerHoldACall`.

**Cost.** A program that gives `export --from` a line's `next`, and not its `cursor`, gets those calls on each run.

**Test today.** `TestEveryKindOfCursorIsToldOfALapseOnce`, only in part: it has the lapse, but no script's claim. The tests that are named above are gone.
