# A desk that stopped between two parts of a notice left the rest unsent

**Found by** a model's reading of [an earlier fix](refused-notice-replaces-order.md).

**Cause.** The store saves messages one by one, and the rest was only in memory. For `notice cap` it was in the command's, which the node never saw.

**Fix.** The writer first keeps all the parts in `cache/unsent`. A start sends the rest if any of them was saved, unless the topic has a later word. `notice cap` hands over each long notice in one request, `POST /v1/notices/parts`.

**Tests.** `TestADeskThatStopsBetweenTwoPartsSendsTheRestOnceItStarts` and `TestNoticeCAPLeavesNoPartOfANoticeWhereverItIsCutOff`. Both failed with the fix taken out.

**Wrong guess.** That the store would have to save several messages as one.

**Cost.** Two more syncs for a long notice, and one more request in the API. If the disk refuses that file too, the order still goes out, and a stop then leaves a gap as before: to refuse it would keep an order from a nearly full desk. A program that sends parts through `/v1/messages` must finish them itself.
