# Reopening a row opened a duplicate that had been closed alone

**Found by** a model, from reading.

**Cause and fix.** A reopening went to every closed duplicate. A close of a duplicate now says `singly`, and stays. An earlier release's does not say so, and is reopened.

**Test.** `TestReopeningARowLeavesTheDuplicateThatWasClosedSingly`.
