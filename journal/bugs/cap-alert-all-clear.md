# An all-clear of type Alert left the order standing

**Found by** a model tester. It had `references` and no area, or a second block about boiling water. The command exited 0.

**Cause.** An `Alert`'s references were read only if it was all-clear throughout and named areas.

**Fix.** They are read if it has any all-clear or VTEC code. Its all-clears alone say where it ends them.

**Tried first.** Treating them as any other end. A model tester showed that an all-clear for another area, beside a new order, was then taken for the whole in other words, and that an Update of such an alert reached through it. Where that is in doubt the order now stands, and is named (`TestAnOrderThatMayHaveEndedStandsAndIsNamed`).

**Test.** `TestSequencesComeToTheSameInAnyOrder` ("one that names no area", "and one beside a new warning", "or for another area"). **Cost.** None.

**Test today.** `TestAnOrderEndsOnExactEvidence`. See its story "an all-clear with none". The tests that are named above are gone.
