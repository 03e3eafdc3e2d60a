# The desk counted practice among lives and people

**Found by** a model tester, in a browser. It read "5 with a life in danger" for 3, and so did its report.

**Cause.** Every open call was added up. **Fix.** `life` and `people` leave practice out, and an alert says "Practice".

**Test.** `TestPracticeIsNotCountedAmongLivesAndPeople`. **Cost.** Those two counts change their meaning during an exercise.
