# A new SOS was taken for a stopped one that had closed

**Found by** a model tester. A try was saved, its answer was lost, and she stopped it. The desk closed the call. Her next equal SOS went under the same key, so it was that closed call again.

**Cause.** The key is reused so that stopping and sending again makes one call, but nothing checked what had become of it.

**Fix.** Such a letter stays in the outbox until the node says that its call is open. If it is not, the letter goes again under another key.

**Test.** `TestSOSIsNotTakenForAStoppedOneThatHasClosed`. **Cost.** One board request for such a letter.
