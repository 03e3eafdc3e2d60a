# A reply shows at its old place again

**Found by** the store's model, in seed 50027182 just before 4a331e1f. It is open.

**Cause.** A reply to the node's own call is kept for good, in the file of own messages. That file and its log were away while their keys were made again, so the reply came a second time, as an ordinary message. Once the file was back, only the id's later number hid the first. The second was then given up and its id forgotten, and the first showed again.

History never has both at once, but a reader who had the second and starts over finds it at an earlier cursor.

**Test.** `TestKnownBugAReplyIsBackAtItsOldPlaceOnceItsIDIsForgotten`.

**Left to try.** No fix was tried. To hide each such record whose id is forgotten would hide the only copy of a reply. Take it back into the own file under its new number, and note the old one as lost.
