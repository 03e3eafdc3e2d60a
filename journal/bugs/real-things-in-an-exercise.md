# An exercise hid what was real

**Found by** a model tester, in a browser. With a practice call open, a real SOS could not be marked LIFE. A check-in did not say that it would stay.

**Cause.** The box was hidden for any open call. **Fix.** It stays during practice, and the check-in's form says that it is real.

**Test.** `TestWhatIsRealDuringAnExerciseCanBeSaidAndSaysSo`. **Cost.** None.
