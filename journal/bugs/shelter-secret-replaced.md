# One failed read voided every printed sheet

**Found by** a model tester. After one EIO on `https/crew.token`, the node wrote a new token over the sound file.

**Cause and fix.** Any error counted as damage. A failed read is now tried again, and then a secret stands in for this run only.

**Test.** `TestASecretThatCannotBeReadIsLeftAlone`. **Cost.** Up to 0.3 s at such a start.
