# The desk's report understated people, and left out dispatching

**Found by** a model tester, in a browser. A joined row had 1 person for 5, and a recalled assignment was nowhere.

**Cause.** A row gave only the main call's count, and the assignments that stood. **Fix.** It gives the largest count, as the screen does, and each act of a desk with its time and words.

**Test.** `TestTheReportHasThePeopleOfJoinedCallsAndAllThatTheDeskDid`. **Cost.** The report reads each call twice, and its JSON has `directions`.
