# A duplicate stayed low after it was split off

**Found by** a model tester, in a browser. The desk set a row to low, and then split off a call whose caller had said that a life was in danger.

**Cause.** A triage that reached a duplicate was like one that was meant for it. **Fix.** It lists the join that it came by, as a close does, and a split of that join undoes it. One that says `life` stays. At first the dialog only warned of this.

**Test.** `TestASplitGivesBackTheDangerThatTheRowHadLowered`. **Cost.** Earlier releases still show that call as low, and their own triage names no join, so it stays.
