# Relatives read "safe" during her SOS, if that had no name

**Found by** a model tester (`safe_during_unnamed_sos`).

**Cause.** No name counted as another name.

**Fix.** Such a call from the same browser adds the warning that a similar name does. One from a node's own program does not, since that speaks for many.

**Test.** `TestAnSOSWithNoNameMarksTheCheckInsOfItsBrowser`, which failed without it. **Cost.** At a shared screen, one open call with no name marks all earlier check-ins.
