# An end for one area withdrew another alert that it referred to

**Found by** a model tester.

**How it showed.** An all-clear for Ash referred to Ash's alert and to Birch's, and ended both.

**Cause.** An end that names none of a notice's areas is taken to mean all of them in other words. That was decided for each alert alone.

**Fix.** It is decided for all of them together. If the end is read before any of them, nothing shows yet that its area is another's, and Birch's is still not sent.
Taking it literally then would put a cancelled order into force whenever its Cancel words the area otherwise.

**Test.** `TestAnEndForOneAreaLeavesAnotherAlertThatItRefersTo`. Expected to fail: `TestAnEndThatIsReadFirstLeavesAnotherAlertThatItRefersTo`.

**Cost.** None.

**Test today.** `TestAnEndForTwoAlertsEndsOnlyWhatItNames`. The order in doubt now stands, and the desk is asked. The tests that are named above are gone.
