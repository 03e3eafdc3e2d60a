# A Cancel in one language left the area in another

**Found by** a model tester. It is the part of [an earlier find](cap-languages.md) that was left open.

**How it showed.** A Cancel for "Ash" left "Fresno" in the Spanish text, though both had one geocode. A Cancel in the language that named fewer areas ended the whole notice.

**Cause.** A notice remembered only the names, and only of the languages that had most.

**Fix.** It also remembers which names share a geocode or outline, and an end in one language counts in each. A name that also stands for a place which goes on stays.

**With no geocode or outline,** "Ash" in English beside "Fresno" in Spanish is the same document as "Ash" beside "Abedul", but for a name. One must end wholly and the
other must not, so any rule fails one of them, short of a dictionary. A Cancel for Ash used to end both, with exit code 0, and so could lose an order. Now only the names that it gives end, and the command exits with 1 and says why.
For a list, giving the Spanish block the English names that remain was weighed, and would lose an order where the blocks are for different places.

**Left, with no fix.** Two places that are each named in only one language pass for one if they share a geocode, or if only one has any. A Cancel for either then ends both, with exit code 0. But for a name that is the usual translation.

**Test.** `TestSequencesComeToTheSameInAnyOrder` (the rows on coded areas), `TestTheMostTranslatedAreasFitAMessage`, `TestACancellationLeavesAnAreaThatOnlyAnotherLanguageNames`. Expected to fail:
`TestACancellationEndsAnAreaInEveryLanguage`, `TestAnEndLeavesAnotherPlaceThatIsNamedOnlyInAnotherLanguage`.

**Cost.** 10 bytes in each message of a notice for each area whose name is translated, within 1,300 for all its areas. A true translation with no geocode stands after a Cancel in one language, until it is withdrawn by hand.

**Test today.** `TestAnOrderInDoubtStandsWithTheOtherWordsBesideIt`. See its story "an end in one language". The order now stands, and the desk is asked. The tests that are named above are gone.
