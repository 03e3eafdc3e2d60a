# A pin hid calls, or called one gone

**Found by** a model tester, in a browser. Three calls at one address always opened the same one. With the node away, a pin said "no longer on this phone".

**Cause.** The first call under the finger was taken, and looked for in an answer that had not been asked for it. **Fix.** The tap lists them, and only an answer that was asked for a call can say that it is gone.

The map measures itself before it asks for the pins in view, since a reopened one was empty for seconds. A chosen pin is kept clear of the edge.

**Test.** `TestAPinOpensEachOfItsCallsAndCallsNoneGone`, `TestAMapThatIsShownAgainAsksForAllThatIsInView`, `TestAChosenPinIsKeptClearOfTheMapsEdge`. **Cost.** None.

`TestACallIsNotCalledGoneWhileItsAnswerIsOnItsWay` holds the case of a slow link.
