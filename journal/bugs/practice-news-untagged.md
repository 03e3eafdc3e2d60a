# News of a practice job passed for real in a crew's alert

**Found by** a model, while testing [the job's own alert](practice-job-untagged.md).

**Cause and fix.** The line that names the call had only its words and code. It now begins with "Practice".

**Test.** `TestNewsOfAPracticeJobSaysThatItIsPractice`. **Cost.** None.
