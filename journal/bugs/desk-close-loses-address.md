# After a desk's close, her next SOS had no address

**Found by** a model tester. The new call said only "SOS" or "water rising" if she had begun to type, or if her page had not heard of the close. A second tab did the same, until tabs shared their drafts.

**Cause.** The old call's words were given back only to an empty field, and only by a poll.

**Fix.** They go before whatever she has typed, as far as there is room, and news that becomes a new call takes them along. The browser keeps them, so the same holds when the node has lost the call.

**Test.** `TestSOSAfterADesksCloseAlwaysSaysWhere`. **Cost.** None.
