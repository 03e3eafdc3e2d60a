# The rest of a long notice raised no alert

**Found by** a model tester, by reading, and then shown in a browser. A notice of several messages arrives in part, and is acknowledged. The rest, which may be the order to leave, then appeared in silence.

**Cause.** The page remembered an edition as read, however much of it had come.

**Fix.** It remembers such an edition as read in part. Once that is whole, and still in force, it is an alert again, with the sentences that are new. One that was read whole and later loses a part is not.

**Test.** `TestRestOfANoticeThatWasAcknowledgedInPartIsAnAlert`. **Cost.** None.
