# The index of calls kept the room that own SOS needed

**Found by** a model tester (`index_keeps_sos_out`). They got 507 when own messages took half of the limit.

**Cause.** Nothing asked for a claim back.

**Fix.** The store calls the holder (`OnRoomWanted`) when under a sixteenth of the limit is left for messages, or an SOS finds the disk full. The index then deletes its files. No SOS is refused for a claim meanwhile.

**Test.** `TestClaimKeepsNoSOSOutAndIsAskedBack`, and the step `claim` of the model.

**Cost.** The next list builds the index again. While a reader of it hangs, SOS can take the folder past its limit by the claim.
