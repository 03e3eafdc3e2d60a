# A log that was a symbolic link was written over

**Found by** a model tester. 500 of 500 messages were lost.

**Cause.** The link's length was taken for the file's.

**Fix.** Links are followed. One that leads nowhere stops the start, unless it is for a derived file: that exception came from a second tester.

**Test.** `TestLogThatIsASymbolicLink`.

**Test today.** `TestLogsThatAreSymbolicLinksLoseNoMessage`. The tests that are named above are gone.
