# A Cancel that spells one area otherwise ends the whole order (open)

**Found by** a model tester, as a lead. A Cancel for "St. Mary’s", with a curved apostrophe, withdraws an order for "St. Mary's; Calvert", with exit code 0.

**Cause.** Areas are compared by their names, ignoring only case and spacing. An end that names no area of the alerts before it is taken to mean all of them in other words, as "The whole valley" does.

**Why it stays.** No fix was attempted. To fold punctuation would mend only this spelling, and would change the digests that released notices hold, so that their own Cancels missed.
To doubt every end in other words would leave orders standing that every release has ended.

**Left to try.** Compare geocodes where the names differ: an end with only some of an order's codes is not for all of it. Records would have to hold them.

**Test.** `TestAnEndForOneAreaThatIsSpeltOtherwiseLeavesTheRest` is expected to fail.
