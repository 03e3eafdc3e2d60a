# A copy kept the shared key for good once it was upgraded

**Found by** a model tester.

**Cause.** The file `home` had changed its form. The old one was taken for none, and a folder with none becomes the key's home.

**Fix.** An old `home` is compared as the program that wrote it would have, and is rewritten only where it matches, or at the next send.

**Test.** `TestUpgradedCopyStillKnowsThatItIsOne`. The test of released folders had relied on the bug, since its folder comes from another machine, and now notes its home first.

**Cost.** An original that is renamed before its first start under the new program counts as moved, as it did before.
