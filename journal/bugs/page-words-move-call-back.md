# After a restore, words moved a call for someone else back

**Found by** a model tester, in Chromium with two real nodes.

**How it showed.** **Add news** moved a neighbour's call. The node was restored from before that, and the next news had only words. The desk showed the first position again, 20 km off.

**Cause.** An update repeats the details that its node has. For her own call the form has them too, but for any other the page knew no better.

**Fix.** The browser remembers its last news of each such call. If the node has neither that nor a later word, the next news gives those details again.

**Tests.** `TestWordsAfterARestoreDoNotMoveANeighboursCallBack`, and `TestNewsThatAProgramHasOutdatedIsNotTakenForLost`, which guards against the reverse.

**Cost.** About 100 short entries in the browser's storage. A lost move that a program or another browser sent is still undone, [as in an app](mobile-words-move-call-back.md).
