# A Cancel that spelt one area otherwise ended the whole order

**Found by** a model tester, as a lead. A Cancel for "St. Mary’s", with a curved apostrophe, withdrew an order for "St. Mary's; Calvert", with exit code 0.

**Cause.** Areas were compared by their names, ignoring only case and spacing. An end that names no area of the alerts before it is taken to mean all of them in other words, as "The whole valley" does.

**Fix.** An alert's record now has clues to its areas, so that they count in any order of reading.

| the end has | then |
| --- | --- |
| The same name but for apostrophes, full stops after letters, the style of dashes or the encoding of accents | That area ends, in each language, and the rest stands. |
| Some of the earlier alerts' words (or their first four letters), geocodes or outlines, and not all of the order's | The order stands, and the command fails and names it. A word that every area has, such as "County", does not count. |
| Nothing in common, or all | The order ends, as before. |

**The first version** had faults that a model tester found within the hour, and so had the second, each now with a case in the tests.

| it | because |
| --- | --- |
| Left an order after "The whole valley", or after a Cancel for its only area in other words | "The" counted as a clue, languages were pooled, and an equal outline settled nothing. |
| Left one area in silence after "St Marys; Calvert County", where earlier releases ended both | One name now matched, and the other raised no doubt. |
| Still ended "Northfield; Northampton", "ZIP 20650; ZIP 20653" and "Chester; Chester Heights" wholly | Only the first four characters counted, and a name within another had no word of its own. |
| Missed "DC" for "D.C.", and showed a Cancel again that an earlier release had carried out | A full stop became a space, and a doubt did not count as having withdrawn. |
| Once those were mended, lost an order whose translation had one name for all, or whose list had one outline | A word that one language had everywhere counted for nothing in the other, and the outline overruled the geocodes. |
| Merged "St. Johns" and "St. John's" of one alert | All spellings were folded. |
| Doubted another sender's order [after a gap](cap-end-after-gap.md), and took a translation for [a block with no area](cap-general-after-upgrade.md) | Records had no sender, and one notice's mark spread to its alert's others. |

**Not done.** Folding punctuation in the digests themselves would have made released notices miss their own Cancels. A geocode or a like word does not end an area, since two towns can share either.

**Left, with no fix.** A wholly unlike name for one area, with no geocode or outline to tell, is the very input of "The whole valley", which the documents and CAP itself say ends the order.
A Cancel for a part that repeats every outline and geocode, as for "Ash" of "Ash, Birch", also ends it all.
Two spellings that one notice lists stay apart in its chain. An alert that an earlier release read has only its words as clues, until it is read again. A Cancel that names one area rightly and rewords another leaves that one standing. It fails if it has all the order's words, and otherwise gives a note and exit code 0.

**Tests.** `TestAnEndForOneAreaThatIsSpeltOtherwiseLeavesTheRest` and the others in `clues_test.go`. Expected to fail: `TestAnEndForOneAreaUnderAnUnlikeNameLeavesTheRest`, `TestAnEndForAllInWordsThatFitSomeAreasEndsTheOrder`,
`TestAnEndForAPartThatRepeatsEveryOutlineLeavesTheRest`, `TestATranslatedEndWithAllOfAnOrdersWordsIsNoFailure`.

**Cost.** Records grow by about 35 bytes for each area with geocodes, after the point where earlier releases stop reading them. An end for everything whose words fit only some areas, as "Ash and nearby" for "Ash; Birch" or "Tidewater County" for "Ash County; Baltimore City", now needs a withdrawal by hand. So does one that rewords the last area that is left. If such an end is read first, its order is sent, and named.

**Test today.** `TestAnOrderInDoubtStandsWithTheOtherWordsBesideIt`. See its stories "an unlike name" and "like names", which are also read at once. The tests that are named above are gone.
