# A refused detail held an SOS for ever

**Found by** a model tester, with `wide_margin_strands_sos`. A link's margin was out of range, and the page repeated the node's 400 without end.

**Cause.** Every unlisted status was tried again unchanged. **Fix.** The margin is bounded. After any other 400, a plea goes again with its details as words.

**Test.** `TestARefusedDetailDoesNotHoldAnSOS`. **Cost.** None.
