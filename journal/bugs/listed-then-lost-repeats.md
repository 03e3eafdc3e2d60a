# A message was handed over twice after a resume, damage and a crash

**Found by** the store's model, in seed 50028984 just before 4a331e1f. It showed there only as a `given_up` that was 3 too high, since the folder gave the repeats up before the application read them. The lack of inodes had no part in it.

**Cause.** A resume lists the messages of history by number. A replay of a damaged log put the ids of those that it lost on the list that was current when the log was written, which the resume had replaced. So they came again as new.

**Fix.** If a replay has lost a number that is on the current list, the application is asked what it has.

**Test.** `TestListedMessageThatAReplayLosesIsNotHandedOverAgain`.

**Cost.** One more resume after such damage.
