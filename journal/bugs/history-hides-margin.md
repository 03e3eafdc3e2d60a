# `history` printed a coarse position to the metre

**Found by** a model tester, as a lead.

**Cause.** Its line left out `within_m`, and `moved` too.

**Fix.** It prints both.

**Test.** `TestMessagesPrintAsText`, which failed without it. **Cost.** Longer lines.
