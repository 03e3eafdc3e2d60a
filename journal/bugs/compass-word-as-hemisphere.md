# "South side" put a caller in Antarctica

**Found by** a model tester, with `compass_word_moves_the_pin`. Every choice for "38.314, -76.421 south side of the barn" was wrong.

**Cause.** The longest run of words that parsed was taken. **Fix.** A point of the compass at the edge of numbers that have none stays among her words. Degrees beside a link that gives no place are now read too.

**Test.** `TestWordsBesideDegreesAreNoHemisphere`. **Cost.** None.

Degrees with no sign that were followed by "west side" still offered the west first, also in Berlin. Such a word now stays among her words, and a known place, or else the time zone, picks the first choice: `TestThePlaceThatSheMeansIsOfferedFirst`.
