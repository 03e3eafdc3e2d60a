# Two full relays of different releases stranded SOS

**Found by** a tester, which was a model, on real nodes (`half_upgraded_relays_strand_sos`). Behind a full relay of `b099ad5` and a full upgraded one, a desk lacked 708 of a boat's 2,500 SOS for good.

**Cause.** The upgraded relay put the desk's asks to the old one, and dropped the part of each answer that names keys with no body. An old relay fetches those only on an errand, and nobody sent one.

**Fix.** The relay passes that list to the caller, which wants what it lacks of it. When the old relay denies a key that a caller wants, it is sent on an errand.
Nobody says when an errand is in vain. So those keys have a window of their own, which is emptied after a silence, and keys that nobody holds cannot hide the others. The script now takes 3 s.

**Tests.** `TestPipeSendsAFullRelayOfAnEarlierReleaseForWhatItsCallerWants` and `TestCallerSendsForWhatASourceOnlyNames` each got no message without the fix.

**Not taken.** The relay could send the errand as soon as it sees the list. But it cannot tell what the caller lacks, and a second upgraded relay would not know to pass the messages on.

**Cost.** No record has changed. A caller of `8177236a` ignores the list, so both the desk and the relay beside the old one must be upgraded.

**Retired** with [version 3 of the link](../design/link-version-3.md), to which no such release can link. The code and those tests are gone.
