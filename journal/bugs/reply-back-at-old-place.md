# A reply showed at its old place again

**Found by** the store's model, in seed 50027182 just before 4a331e1f.

**Cause.** A reply to the node's own call is kept for good, in the file of own messages. That file and its log were away while their keys were made again, so the reply came a second time, as an ordinary message. Once the file was back, only the id's later number hid the first. The second was then given up and its id forgotten, and the first showed again.

History never has both at once, but a reader who had the second and starts over finds it at an earlier cursor.

**Fix.** When the file is back and the id has a later number, the ledger notes the first as lost. That is never forgotten.

**Test.** `TestAReplyThatCameAgainStaysAwayFromItsOldPlaceOnceItsIDIsForgotten`, which was the known bug's.

**Cost.** Such a reply is kept only as long as its second arrival. To keep it for good under a third number would repeat it to followers.
