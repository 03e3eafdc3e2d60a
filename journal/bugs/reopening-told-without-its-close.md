# A desk was told that a closed call had been reopened

**Found by** a model tester, in a browser.

**Cause.** Every other desk's reopening raises an alert. Its later close raised one only at a desk that had worked on the call.

**Fix.** A close is also told if another desk has reopened the call.

**Tests.** `TestADeskThatIsToldOfAReopeningIsToldOfTheCloseAfterIt`, which failed without it.
