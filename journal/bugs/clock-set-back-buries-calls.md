# New calls went below old ones after the node's clock was put right

**Found by** a model tester.

**How it showed.** The newest call was 26th of 26.

**Cause.** A live message was dated by the node's clock at its arrival.

**Fix.** No message is dated after one that follows it in history (`clock` in `internal/calls/dated.go`). A step back of over 2 s builds the index again.

**Tried first.** Never dating a message before the one that precedes it, on paper. One message from a clock years ahead would date all later ones.

**Test.** `TestAClockThatIsSetBackBuriesNoCall`.

**Cost.** History is read again once after the clock is set back. Calls from before a clock was wrongly set back seem to have waited longer.
