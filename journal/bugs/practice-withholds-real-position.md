# A resolved practice call withheld a real call's position

**Found by** a tester, which is a model, with `practice_resolved_holds_real_fix.py`. No release had it.

**Cause.** The guard against a position that undoes a rescue looked at all of her calls. **Fix.** It looks only at those that the position would go to.

**Test.** `TestAResolvedPracticeCallWithholdsNoRealPosition`. **Cost.** None.
