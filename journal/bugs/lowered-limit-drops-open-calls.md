# A start under a lowered limit dropped open calls

**Found by** reading the code. A test then kept 1 of 60 open calls under an eighth of the folder's size.

**Cause.** The start met the limit before it returned. The list of open calls needs a running node, so there was none yet.

**Fix.** What the folder is over by is its *excess* (`store/lowered.go`). It may keep that until the list has come, and then works it off. Each write's ceiling is higher by what is left, so an SOS that is sent meanwhile pushes no call out. A disk that really is full still has files deleted at once.

**Not chosen.** To make the list during the start would hold an SOS up for as long as that takes. To let only the files of calls wait would give up every status first.

**On the way.** The pieces of a large file that is cut took the folder past the ceiling for chores, so its open calls were not written: 15 of 40 were lost. That ceiling now holds only once the excess is gone. And a last large file went whole if the folder was between its target and its limit, with all of the newest SOS.

**Tests.** `TestStartUnderALowerLimitKeepsOpenCalls` and `TestStationThatStartsUnderALowerLimitKeepsEveryOpenCall`.
