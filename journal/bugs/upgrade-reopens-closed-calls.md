# A full node's own closed calls opened again after an upgrade

**Found by** a model tester (`upgrade_reopens_closed_calls`). 10 of 10 did.

**Cause.** A reply stayed with an own call only if that was decided when it came. Files of own messages were not among those searched for pleas before a word was given up.

**Fix.** They are searched too. The words of the caller and of trusted keys are carried over, and stay. Any own message counts as a plea there, so a check-in keeps its withdrawal.

**Test.** `TestEndOfAnOwnCallStaysThoughItCameFirst`.

**Cost.** A full node reads its own messages once more, and keeps 20 bytes for each. Such words share the third of the room that all carried words have.
