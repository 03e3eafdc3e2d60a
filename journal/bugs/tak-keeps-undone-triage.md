# TAK kept a triage that was undone during an outage

**Found by** a model tester (`tak_keeps_undone_triage`), against a mock server that repeats an alert until it is cancelled. Another found the same of an assignment (`tak_keeps_unassigned_crew`).

**Cause.** A new connection cancels an alert first only if the call has changed, and an undone triage left no trace in what it looked at.

**Fix.** It also goes by the call's version, which has every direction that stands, an undoing too.

**Test.** `TestANewConnectionReplacesAnAlertWhoseTriageWasUndone`.
