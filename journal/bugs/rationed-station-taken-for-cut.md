# A station that had used up its words was taken for cut off

**Found by** a model tester, from the code, and then shown on nodes with a fake clock. A station whose link to one neighbour had come and gone five times lost its link to another, and kept a way round through a phone. The desk alarmed that it was cut off, for 40 s. Random changes of links, in four runs of about 20 minutes, did not show it.

**Cause.** The near end reports a lost link, and the far end has a minute to be heard by another way. Both words come from a ration, and only the far end's was spent.

**Fix.** A station that another names as lost reads the words as a desk would. If it would be shown as unheard, it speaks, whatever its ration, but at most once in 30 s.

**Not chosen.** A larger ration only moves the hole. Answering every such word would cost a word for each change of links on a LAN, where no cut is ever inferred.

**Test.** `TestAStationThatHasUsedUpItsWordsIsNotTakenForCutOff`, which failed before.

**Also mended.** The shift's report gave a station beyond a cut as "heard" until it fell silent. `TestACutIsNamedWithEveryoneBeyondIt` now reads it.
