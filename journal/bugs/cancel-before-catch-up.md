# A guest's cancel at a wiped shelter that had not caught up never counted

**Found by** a model tester, with `guests_cancel_before_catch_up_never_counts.py`. She got 201, and so did her retry, and the call stayed open.

**Cause.** [Her proof](cancel-after-wipe-untold.md) needs the salt in the call's first message, which the node lacked.

**Fix.** The node keeps her secret until that message is back, and then sends the same cancel again with the proof. It lists only what the first had seen, so it ends no plea that she has made since. A retry still gets the first id.

**Tests.** `TestAGuestsCancelCountsOnceHerWipedShelterHasCaughtUp`, `TestNoProofIsSentWhereNoneIsNeededOrFits`.

**Cost.** Meanwhile her secret is in `cache/unproved`, which only the node's user can read and no backup has. That holds the last 200. As after a restore, a cancel with no `version` does not cover updates that the node lacked.
