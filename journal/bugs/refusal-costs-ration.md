# A refused cancel used up a resident's ration

**Found by** a model tester. Her page repeated it, and the news of her next call waited for up to a minute.

**Cause.** A refusal was not refunded, since the search for a call that the node lacked could be long.

**Fix.** Such a call is [no longer refused](lost-call-cannot-be-cancelled.md), and every refusal is refunded.

**Test.** `TestARefusedReplyCostsNoRation`. **Cost.** Refused replies are not limited, but for their turns at the list of calls.
