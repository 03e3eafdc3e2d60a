# A search for 757-555-0142 missed 7575550142

**Found by** a model tester, in a browser.

**Cause.** A number had to be whole and spelt alike. **Find someone** asked nothing until it had two letters.

**Fix.** A run of seven digits or more also finds a call by its last ten digits, whatever signs stand among them. Digits count as letters in **Find someone**.

**Tests.** `TestATelephoneNumberFindsACallInAnyOfItsForms`, `TestASearchFindsATelephoneNumberHoweverItIsPunctuated` and `TestATelephoneNumberIsFoundHoweverItIsWritten`, which failed without it. **Cost.** Only the first such number of a search is read so. A check-in is still found by its name alone, and not by its words.
