# A bad sector under the key stopped the node

**Found by** a model tester.

**Cause.** The spare was used only for a key that read wrongly, and not for one that could not be read. The reverse was worse: a damaged key beside a spare that could not be read for a moment
was replaced, and the sound spare written over.

**Fix.** The spare stands in for an unreadable key, which is left alone, as it may have been restored since the spare was written. With no sound copy and an unreadable one, the node refuses, and says how to take a new key.
Running under a passing key would make each retry a second call.

**Test.** `TestUnreadableKeyIsNeverWrittenOver`.

**Cost.** Each start waits 5 s on the bad sector.
