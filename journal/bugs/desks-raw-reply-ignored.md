# A raw reply with the desk's token was ignored

**Found by** a model tester (`desk_token_raw_update_is_ignored`): an update got an id, and never showed on its call. No release had this.

**Cause.** `/v1/calls` hashed the desk's device, and `/v1/messages` did not.

**Fix.** A raw reply gets the hash if its call has it.

**Test.** `TestTheDesksRawReplyIsHeardOnItsOwnCall`.

**Cost.** Such a reply loses fields that the node does not know.
