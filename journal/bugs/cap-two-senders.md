# Two senders' alerts with one identifier replaced each other

**Found by** a model tester.

**How it showed.** "Boil water" silently replaced another agency's "Evacuate".

**Cause.** An alert's topic left out its sender, because real senders misname themselves in references.

**Fix.** The topic has the sender, and a reference is tried under the sender that it names and under the alert's own.

**Tried first.** Adding the sender only on a collision, on paper. Two desks that are cut off would each take the plain topic.

**Test.** `TestSequencesComeToTheSameInAnyOrder`.

**Cost.** A reference with another sender's name may send two withdrawals.

**Test today.** `TestAnOrderEndsOnExactEvidence`. See its story "two senders, one id". The tests that are named above are gone.
