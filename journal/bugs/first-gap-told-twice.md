# A lost first batch was reported twice

**Found by** the outside check, whose promise `gaps` it broke now and then.

**Cause.** An application with no receipt yet lost its first batch. Its next poll found nothing new, and got the gap with the empty receipt, so the poll after that reported the gap again.

**Fix.** Every poll that reports a gap has a new receipt. A `Take` with no receipt still waits for news.

**Test.** `TestALostFirstBatchIsReportedOnce`. **Cost.** An application that never shows a receipt causes a sync at each poll.
