# A map link gave the wrong place

**Found by** a model tester, on real nodes in Chromium. A Google link to a pin dropped after a search put her 42 km off, routes gave their middle or far end (13 to 26 km),
a view before the pin won (31 km), and `geo:51.4779,-5.0E-4` lost its exponent (346 km). `48.2 - 16.37` was read as west. Nothing was asked.

**Cause.** The first of seven patterns to match anywhere in the text was believed.

**Fix.** `maplinks.js` takes a link apart into its pins and its views. A route has neither, and goes as words. A view counts only where there is no pin. The page asks when
two of them differ, when the link names a place and has only a view, when its maker is unknown (some put the longitude first), and when a dash may be no minus.
Asking about Google's two pairs was considered: she could not tell them apart, and the last is the pin, so the last is taken.

**Test.** `TestPositionsAsPeopleWriteThem`. **Cost.** A link to a destination alone now goes as words, and a link from an unknown map needs a tap.
