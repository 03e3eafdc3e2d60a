# Some HTML in a CAP alert read badly

**Found by** a model tester, on a real node. CAP allows no tags in its text, so only an alert that breaks its schema shows this.

**How it shows.** `5<sup>th</sup> Street` becomes three lines. The words in `<del>` and `<style>` are shown like any others.

**Cause.** The reader keeps the words of every tag, so that it never drops a "not", and ends a line at any tag that it does not know.

**Fix.** `sup` and `sub` end no line, and what is struck out, or is a style or a script, is left out.

**Test.** `TestTagsNeitherSplitAWordNorShowWhatIsStruckOut`, which failed without it. **Cost.** None.
