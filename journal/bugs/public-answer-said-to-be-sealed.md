# A public answer was said to be sealed

**Found by** a model, in the outside check. A desk joined a call with no key to a sealed one, and wrote a note on the row. The API answered `"sealed": true`, and a stranger's node showed the words.

**Cause.** Such a row's answers are public by default, so that the caller with no key can read them. Only her copy was. The copy on the sealed call was sealed as usual, and the answer spoke of that one.

**Fix.** Words that go in public to one call of a row go so to the call that the request names too. The answer, and that to a retry, then say that all is public.

**Test.** `TestWordsThatAJoinedCallGetsInPublicAreNotSaidToBeSealed`. **Cost.** None: it saves a sealed part.
