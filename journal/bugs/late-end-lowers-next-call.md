# An end that was saved late lowered her next call

**Found by** a model tester, with `sos_after_unsent_end_loses_life`. Her new SOS was saved before the end of the old one.

**Cause.** [The end unticked the danger](end-lowers-her-other-call.md). **Fix.** The same.

**Test.** `TestAnEndThatIsSavedLateLowersNoLaterCall`. **Cost.** None.
