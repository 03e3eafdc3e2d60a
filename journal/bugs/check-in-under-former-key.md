# A check-in could not be withdrawn after a change of key

**Found by** a model tester (`safe_cannot_be_withdrawn_after_restore`). Its sender got `not_yours`.

**Cause.** A strike was always signed with the node's present key.

**Fix.** It is signed with the key of what it strikes, as a cancel is.

**Test.** `TestACheckInUnderAFormerKeyIsWithdrawnUnderThat`, which failed before.
