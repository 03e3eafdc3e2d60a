# A Cancel for one area went wrong in an alert of two languages

**Found by** a model tester.

**How it showed.** It ended Gatineau's French order with Ottawa's English one. In another alert it left a county in the Spanish text. Both exited 0.

**Cause.** Areas are known by name, and each language's were taken for translations of the others'.

**Fix.** In part. Regions of one language count as one, and blocks whose geocodes or outlines differ are no translations. With neither, nothing in the alert tells a translated name
from another place: the first case still ends both, with a note, and the second still stands, with exit code 1.

**Tried first.** Pairing names by their order, on paper. Lists that are sorted in each language would take the wrong county out of an order. Keeping each geocode as text took 165 MB for a bad alert, so only a sum is kept.

**Test.** `TestSequencesComeToTheSameInAnyOrder`, `TestAnAreaThatEndsInOneLanguageOfTwoIsAFailure`. The rest is in [a later fix](cap-translated-area.md).

**Cost.** None.

**Test today.** `TestAnOrderInDoubtStandsWithTheOtherWordsBesideIt`. See its story "an end in one language". The order now stands, and the desk is asked. The tests that are named above are gone.
