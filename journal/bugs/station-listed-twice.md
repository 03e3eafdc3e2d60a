# A station that gets another key is listed twice

**Open. Found by** a model tester, as a lead, and repeated on real nodes. A wiped shelter was named again, and then got its backup with `--other-node`. The desk listed "School" twice.

**Cause.** A station is its key, and nothing ends the one that it had meanwhile.

**Not chosen, on paper.** The node could strike the words of its former keys. But it also has one of those when it has left its key to a copy, and that copy is a living station, which would leave the list. To merge by name would hide the silence of one of two shelters of one name. Only the restore knows that the old key is dead, and would have to note that.

**Test.** `TestKnownBugAStationThatGetsAnotherKeyIsListedTwice`.
