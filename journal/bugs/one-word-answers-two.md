# A search for John Johnson found Mary Johnson safe

**Found by** a model tester, in a browser.

**Cause.** Each word of the search was looked for by itself, so both began "Johnson".

**Fix.** Each takes a word of its own. Taking the first that fits would miss "John Johnson" in "Johnson, John", so the search goes back and tries again, at most 500 times.

**Tests.** `TestARelativeFindsANameAsSheWouldTypeIt` and, at the API, `TestEachWordOfASoughtNameNeedsAWordOfItsOwn`, which failed without it. **Cost.** A name of many like words may be missed.
