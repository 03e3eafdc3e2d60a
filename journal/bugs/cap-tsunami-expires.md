# A tsunami warning expired after an hour

**Found by** a model tester, as a lead. The tsunami centres put their VTEC code in a parameter named `NWSVTEC`. A warning "until further notice" ended at its `expires`, which only says when the next bulletin is due.

**Cause.** Only the name `VTEC` was read.

**Fix.** The end is read from either. VTEC's rule for areas is not applied to `NWSVTEC`: a real one names its area in a sentence, from one point of the coast to another, and an Update that reworded it would end nothing.

**Tests.** `TestANoticeLastsAsLongAsTheDanger`, `TestATsunamiWarningEndsTheOneBeforeItInOtherWords`.

**Cost.** Such an alert that an earlier release relayed is sent as a correction if it is read again.
