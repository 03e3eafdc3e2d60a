# Each update at a slow desk moved a notice's end

**Found by** a model tester (`update_moves_end`). It came with the fix for [slow desks](slow-desk-order-arrives-expired.md), and was never released.

**Cause.** Readers took every end for one that the sender's clock had set, though an update only keeps it.

**Fix.** An end that a node has already heard live is moved by as much as it was then.

**Test.** `TestAnUpdateAtASlowDeskKeepsTheEnd`.

**A fast desk's update** still put off the end, since that desk took the others for slow and wrote the moved end. **A time of day** at a slow desk was moved too. Readers guessed in both cases at what the writer knew, so the body now says it. An update keeps `until` as it was, and adds in `lag` how far the clock that set it is behind its own. A reader adds its own lag of the updater, and the two errors cancel. A time of day is `fixed`. `--until 6h` is now sent as a span.

**Not chosen.** Bringing a fast desk's ends forward. A node whose own slow clock is then put right would end an order early.

**Tests.** `TestAnUpdateKeepsTheEndWhicheverClocksAreWrong` and `TestATimeOfDayIsKeptWhateverTheDesksClockSays`, which failed before.

**Cost.** Up to 20 bytes in a notice. An earlier release's desk says neither, so a time of day from one with a slow clock is still moved.
