# An old `senders` passed for sound after a quiet start, and a message was handed over twice

**Found by** the store's model, in seed 91004016 of a variant with more rivals.

**Cause.** A start under a lower limit folded senders into that file and deleted their own files, but no sync noted it. A copy that was then unpacked by hand put the old file back unnoticed.

**Fix.** A start that folds also syncs.

**Test.** `TestSendersThatAreOlderThanAStartsFoldAreDistrusted`. The seed was not run again, since its variant was not kept.

**Left.** The same with a power cut between a running node's fold and its next sync. `floodlight restore` puts no older `senders` back.
