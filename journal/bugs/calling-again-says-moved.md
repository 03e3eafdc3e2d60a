# A caller who called again was said to have moved

**Found by** a model tester, with `calling_again_says_moved`. She had only written "Baby is cold" before a mistaken close.

**Cause.** A new call gives a position from before her news as `was_at`, which every reader takes for a move. **Fix.** The pages say "May have moved", with the earlier position.

**Still open.** The API, the report and the exports say `moved`: `TestKnownBugTheAPISaysThatACallerWhoCalledAgainHasMoved`. The script passes on the wording alone, and the call still has no pin. A first message cannot mark a position as doubtful, and earlier releases would show a pin there as certain. A field for that was not attempted. The desk's row says "Moved" again after a later update.

**Test.** `TestCallingAgainDoesNotSayThatSheHasMoved`. **Cost.** None.
