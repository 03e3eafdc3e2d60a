# The alert of an order that failed named it only by an id

**Found by** a model tester, in a browser. By reading, it also went on saying "Not sent" after the next try had gone out.

**Cause.** It had only the node's error, and was taken back only by an identical request, though a try after a conflict names another edition. **Fix.** It quotes the order, and the next try on that order replaces it.

**Test.** `TestTheAlertOfAnOrderThatFailedNamesItAndEndsOnceItIsSent`. **Cost.** None.
