# A crew that had set out by itself got no alert of its recall

**Found by** a model tester (`recalled_crew_is_not_told`).

**Cause.** Only the loss of a job raised that alert, and it had none.

**Fix.** Each recalled "on my way" raises it, once.

**Test.** `TestACrewThatSetOutByItselfHearsOfItsRecall`, which failed without it. **Cost.** A recall from before the upgrade is told once more, if its call is still open.
