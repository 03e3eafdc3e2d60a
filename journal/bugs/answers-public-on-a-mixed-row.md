# Answers were public on a row that had a call with nothing sealed

**Found by** a model tester, with real nodes. **Fixed.**

**Cause.** Such a call had no key, so its copy of each answer went in the open. "Mrs Ortiz, we have your key" then gave away what another caller of the row had sealed. The page also left the choice to the node, so words that it had called private went public if such a call was joined while they waited.

**Fix.** [The call's node sends a key](../design/sealed.md#answers) when it hears of the join, the row decides once who reads an answer, and the page sends the choice that it has shown.

**The first fix went too far.** It withheld the words from a call that had no key yet, so a caller who was out of reach was never told to go to the roof. A second reader found that. A row's answers are now public until each open call has a key, unless their writer insists.

**Tests.** `TestAJoinedCallerWhoWasOutOfReachGetsTheDesksWords`, `TestARowWithAnOpenCallHasSealedAnswersThatItsCallerReads`, and in a browser `TestAnAnswerGoesAsItsFormSaidThoughAnOpenCallIsJoined`.
