# Words from another thread moved an app's call back

**Found by** a model tester, with an app and a desk as real processes.

**How it showed.** One thread sent a new position, and another only words. The desk showed the old position in 12 of 40 such pairs within a millisecond. While the list was being read again, a second apart was close enough.

**Cause.** An update repeats the call's details, and nothing kept another from being saved between its reading them and its own save.

**Fix.** Updates take turns. The same script now gives 0 of 40.

**Test.** `TestWordsFromAnotherThreadLeaveANewPosition`. **Cost.** Updates from several threads do not share a sync.
