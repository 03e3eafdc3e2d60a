# A cut-off desk's close ended a call that had been split off

**Found by** a model tester, with `close_beats_split`.

**Cause and fix.** A close that reached a duplicate was like any other. It now lists the join that it came by, and a split lists the closes that it saw. If neither saw the other, the close does not count.

**Test.** `TestACloseDoesNotReachACallThatAnotherDeskSplitOff`. **Cost.** The crew must say again that it is going. Earlier releases show that call closed, and their own closes name no join, so those still count.
