# Some words and recalls did not alert a crew

**Found by** a model tester, in a browser. These were notes before it accepted, an answer after it turned back, a desk's triage, and the recall of a job that it had only read.

**Cause.** Alerts were picked by cases, most for a crew on its way. **Fix.** Any words by another alert, and the app follows unanswered jobs too. A crew that turns back with words goes on watching. Alerts carry the code, a decline reads "Is not coming", and a card keeps her "life in danger" after a desk lowers it.

The second test also covers two small faults. A crew that was just taken off a call was the first choice for it. Nothing warned of signing on under a name that was on duty, as at a second shelter.

**Test.** `TestACrewHearsTheDeskBeforeAndAfterItsJob`, `TestACrewHearsOfTheRecallOfAJobThatItOnlyRead`. **Cost.** More alerts.

The close of a job that was never answered no longer says "that you answered": `TestAJobThatWasNeverAnsweredIsNotCalledAnswered`.

`TestADeclineTakesBackNoWord` holds the wording of a decline, and the code in a job's alert.
