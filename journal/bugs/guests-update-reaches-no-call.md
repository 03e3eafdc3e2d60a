# A guest's update of a lost call reached no call

**Found by** a model tester, with `guests_update_reaches_no_call`.

**Cause and fix.** It lost its act, and kept the kind status. It is now saved as an SOS.

**Test.** `TestAGuestsUpdateOfALostCallIsACallWhateverItsKind`.
