# A resident with no token spoke as the verified county

**Found by** a model tester (`resident_is_verified`).

**Cause.** `Parse` takes a reply to the zero id, and `Encode` leaves that id out. So the body that was saved for her had a trailer that no reader takes, and with it went her mark as a guest. `8177236a` has it too.

**Fix.** Where every guest's message is saved, one that would be read back with no device gets 400. That covers any other body that does not survive its encoding.

**Test.** `TestAGuestsReplyToTheZeroIDIsNeverTheNodesOwnWord`, which failed without it. **Cost.** One more parse for each message of a guest.
