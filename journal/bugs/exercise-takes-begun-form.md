# An exercise made practice of an SOS that she had begun

**Found by** a model tester, in a browser.

**Cause.** Only the large text box counted as a beginning.

**Fix.** So does any detail, for an hour from when she last touched one while the button was real. Details stay in the form after a call, so what it holds cannot show that by itself.

**Tests.** `TestAnExerciseThatStartsWhileSheFillsInTheFormLeavesHerSOSReal`, which failed without it. **Cost.** One who types her name just before an exercise has a real button, and a banner that says so, until she empties the form or the hour ends.
