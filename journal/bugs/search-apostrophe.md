# A search for O'Neil missed O’Neil

**Found by** a model tester, as a lead. Many phones type a curved apostrophe and a desk's keyboard a straight one, so the desk's search missed the call.

**Cause.** Searches ignored case and accents, and Unicode's compatibility forms keep the two apart.

**Fix.** Curved apostrophes count as the straight one, in the page, the feed, the export and `exercise end`.

**Test.** `TestASearchFindsAnApostropheHoweverItWasTyped`. **Cost.** None.

**Test today.** `TestSearch`. The tests that are named above are gone.
