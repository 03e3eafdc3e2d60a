# A program's own key "At" moved a call

**Found by** a model tester.

**How it showed.** `At`, `AT` and `Name` lost or changed the position.

**Cause.** Package `encoding/json` matches keys in any case.

**Fix.** Keys match exactly.

**Test.** `TestParseReadsTrailers`.

**Cost.** A trailer that spelt a known key with capitals, which the manual never allowed, loses that key.
