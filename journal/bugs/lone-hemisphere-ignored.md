# A lone W among words offered the east first

**Found by** a tester, which is a model, with `west_letter_offers_east_first.py`. The first choice for "38.314, 76.421 W upstairs" was in China. No release had it.

**Cause.** The fix for "south side" took every lone point of the compass for her own word. **Fix.** Beside numbers with no sign it counts first as their hemisphere, unless it follows them and would swap them. Both readings are offered.

**Test.** `TestALoneHemisphereAmongWordsIsOfferedFirst`. **Cost.** East of Greenwich, "48.85, 2.35 west side" has the right place last.
