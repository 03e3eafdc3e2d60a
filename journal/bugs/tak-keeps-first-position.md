# TAK Server kept a call at its first position

**Found by** a model tester, in TAK Server's source, and shown against a stand-in by `tak_keeps_first_position`. An SOS whose position followed stayed at 0,0.

**Cause.** Every version of a call had one uid, with no cancel between them. By the tester's reading, the repeater of 5.5 ignores an alert whose uid it already repeats. An older copy, read for this fix, replaces it.

**Fix.** A changed alert follows a cancel, in one write, and is repeated after 3 s in case the two were reordered. A new connection does that for each call that has more than its first message. A uid for each version was rejected: after a restart nobody would know which to cancel.

**Test.** `TestAServerThatKeepsTheFirstAlertShowsTheLatest`. No TAK Server was run.

**Cost.** Three events for a change instead of one. By its source, ATAK briefly shows that the alert was removed, so the cancel says that an update replaces it.
