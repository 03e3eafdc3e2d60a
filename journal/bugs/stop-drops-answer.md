# A stop cut off a send that it then saved

**Found by** a model tester. With syncs of 4.5 s, SIGTERM left an SOS saved and unanswered.

**Cause and fix.** The server closed every connection after 3 s. It now waits up to a minute while a send is with the node.

**Test.** `TestAStopWaitsForTheAnswerToASend`. **Cost.** A stop on a hung disk takes longer. A second signal still ends it at once.
