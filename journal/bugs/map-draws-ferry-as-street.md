# The map drew a ferry or a railway as a street

**Found by** a model tester, in a browser.

**Cause.** The rule for roads took every kind.

**Fix.** Those kinds are dashed.

**Test.** `TestTheMapKnowsLayersByTheirWholeNames`.

**Cost.** None.
