# An order was refused if an earlier one had begun with its words

**Found by** a model tester (`order_in_old_words_is_refused`). "Leave Mill Lane now" had been updated to "you may go home". At the next flood the first words got 409, naming a topic that the screen does not show.

**Cause.** The default topic is made from the text, and the updated notice there was taken for a clash.

**Fix.** It takes the next free one of that topic with `-2`, `-3` and so on, so a retry finds the same. To replace the other notice could have dropped words that still hold.

**Test.** `TestANewOrderMayHaveTheWordsThatAnotherHadBeforeItsUpdate`.
