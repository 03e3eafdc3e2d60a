# A Cancel that spelt one area otherwise ended the whole order

**Found by** a model tester, as a lead. A Cancel for "St. Mary’s", with a curved apostrophe, withdrew an order for "St. Mary's; Calvert", with exit code 0.

**Cause.** Areas were compared by their names, ignoring only case and spacing. An end that names no area of the alerts before it is taken to mean all of them in other words, as "The whole valley" does.

**Fix.** An alert's record now has clues to its areas, so that they count in any order of reading.

| the end has | then |
| --- | --- |
| The same name but for apostrophes, full stops after letters, the style of dashes or the encoding of accents | That area ends, in each language, and the rest stands. |
| Some of the earlier alerts' words (by their first four letters), geocodes or outlines, and not all of the order's | The order stands, and the command fails and names it. A word that every area has, such as "County", does not count. |
| Nothing in common, or all | The order ends, as before. |

**Not done.** Folding punctuation in the digests themselves would have made released notices miss their own Cancels. A geocode or a like word does not end an area, since two towns can share either.

**Left, with no fix.** A wholly unlike name for one area, with no geocode or outline to tell, is the very input of "The whole valley", which the documents and CAP itself say ends the order.
An alert that an earlier release read has only its words as clues, until it is read again. A Cancel that names one area rightly and rewords another leaves that one standing, with a note and exit code 0.

**Tests.** `TestAnEndForOneAreaThatIsSpeltOtherwiseLeavesTheRest` and the others in `clues_test.go`. Expected to fail: `TestAnEndForOneAreaUnderAnUnlikeNameLeavesTheRest`.

**Cost.** Records grow by about 25 bytes for each area with geocodes, after the point where earlier releases stop reading them. An end for everything whose words fit only some areas, as "Ash and nearby" for "Ash; Birch", now needs a withdrawal by hand.
