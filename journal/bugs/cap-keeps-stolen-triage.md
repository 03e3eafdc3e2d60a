# CAP gave two different alerts one identifier

**Found by** a model tester (`cap_keeps_stolen_triage`). A stolen key lowered a LIFE call. Once that key was removed, the Extreme alert had the identifier of the Moderate one.

**Cause.** An identifier named what the trusted keys make of closes, and not of triage.

**Fix.** If any triage of a call is from a key that is not trusted, the identifier ends in the call's danger. Later alerts refer to each such name, and one that comes back gets a new number, as for closes.

**Test.** `TestEachChangeOfTrustInATriageGivesAnAlertOfItsOwn`.

**Cost.** Each version after a triage has four references in place of one. Identifiers of other calls are unchanged.
