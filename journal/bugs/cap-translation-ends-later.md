# A translation with another `expires` outlived its Cancel

**Found by** a model tester. The Spanish block expired a minute after the English one, with the same geocode. After an English Cancel it stood, with exit code 0. `e3c66b8` did so too.

**Cause.** Blocks that end apart make two notices, and names were paired only within one.

**Fix.** A place that a notice names in one language only is paired with the rest of its alert. With no geocode the translation stands and the command fails, as [within one notice](cap-translated-area.md).

**Tests.** `TestSequencesComeToTheSameInAnyOrder` (a translation that ends later, and two towns of one code), `TestAnEndInOneLanguageNamesAnUncodedTranslationThatEndsLater`.

**Cost.** Notices that were relayed before the fix are not paired. A model tester showed that another place with the same geocode, which only the other language names, [now ends too](cap-translated-area.md), as it does within one notice.

**Test today.** `TestAnEndSparesWhatItDoesNotNameOrSaysSo`, which was not seen to fail. The tests that are named above are gone.
