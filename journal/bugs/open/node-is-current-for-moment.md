# A node is current for a moment

**Status.** Open: wrong

**For users.** Behind a slow relay in a burst, a node can say for a few seconds that it has caught up when it has not.

**Tests.** `TestKnownBugPhoneBehindASlowRelayIsCurrentForAMoment`.

**Notes.** [Behind a slow relay in a burst](../../design/tests-of-luck.md#what-the-draws-found), a phone says for a moment that it is current while it lacks thousands of SOS: on about 1 draw of 30. Not traced.
