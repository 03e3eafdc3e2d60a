# A change of language took away her pin

**Found by** a model tester, with `language_switch_drops_the_pin`. "76.421° O" became unclear in English, and her next news said "Moved".

**Cause.** The field was read anew in the page's language. **Fix.** It keeps the language in which it was written.

**Test.** `TestAChangeOfLanguageKeepsThePin`. **Cost.** None.
