# A call whose updates came from `mobile` was misdated once its first message was lost

**Found by** the model that mended [the times in CAP](cap-export-times.md).

**Cause.** Only the page repeated a call's time, details and words in its updates.

**Fix.** `mobile` does too, as far as the body has room.

**Test.** `TestAnUpdateAloneStandsInForItsCall`. **Cost.** An update is about as long as its call.

**What has no fix.** A program that writes its own updates and gives no `call_s`. The id holds no time, and the node cannot add one to a body, since a retry would then be another message.
