# A bar moved the confirm button in the middle of a tap

**Found by** CI, where `TestStopGivesTheTextBackAndRecallsWhatWentOut` failed now and then, and traced by a model tester.

**Cause.** On a wide screen the panel's buttons followed its text from the top, so "Floodlight is not answering" or an alert pushed them down between press and release. The SOS was not sent.

**Fix.** They stand at the foot of the panel on every screen, as they did on phones, where nothing above can move them.

**Test.** `TestBarMovesNoButtonOfTheSheet`, which brings the bar up while the button is held. **Cost.** None.
