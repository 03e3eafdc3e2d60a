# A crew lost the words of the call that its job was joined to

**Found by** a model tester, in a browser. The crew was going to the duplicate, and the main caller cancelled with "He is safe now". That, and her earlier "He has moved next door", left its card.

**Cause.** An ended call stands for no open one, so it left the group. A first fix said only that the two were no longer joined. **Fix.** The open call's card and alerts keep the ended one.

**Test.** `TestACrewThatGoesToADuplicateKeepsTheWordsOfTheCallThatEnded`. **Cost.** One more call is read for such a card.
