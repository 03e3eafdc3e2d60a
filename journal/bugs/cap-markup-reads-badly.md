# Some HTML in a CAP alert reads badly (open)

**Found by** a model tester, on a real node. CAP allows no tags in its text, so only an alert that breaks its schema shows this.

**How it shows.** `5<sup>th</sup> Street` becomes three lines. The words in `<del>` and `<style>` are shown like any others.

**Cause.** The reader keeps the words of every tag, so that it never drops a "not", and ends a line at any tag that it does not know.

No fix was tried, and there is no test.
