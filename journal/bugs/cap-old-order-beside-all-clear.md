# An outdated order stood beside its all-clear

**Found by** a model tester.

**How it showed.** With updates read newest first, or an all-clear of type `Alert`.

**Cause.** Each notice of a later alert was compared alone with the earlier one's areas. And the references of every `Alert` were ignored.

**Fix.** A later alert's areas are taken together. An all-clear or a VTEC code follows its references whatever its type.

**Test.** `TestSequencesComeToTheSameInAnyOrder`.

**Cost.** None.

**Test today.** `TestAnOrderInDoubtStandsWithTheOtherWordsBesideIt`. An order in doubt now stands, and the desk is asked. The tests that are named above are gone.
