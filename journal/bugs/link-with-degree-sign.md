# A map link with a degree sign before its comma lost its position

**Found by** a model tester, in the fix that keeps [words beside a link](words-beside-link.md). `?q=38.314°, -76.421°` went as words.

**Cause.** A link went on past ", " only after a plain decimal. **Fix.** Also after degrees, minutes and seconds.

**Test.** That link is a row of `TestPositionsAsPeopleWriteThem`. **Cost.** None.

That left [a house number](house-number-after-link.md) to be dropped.
