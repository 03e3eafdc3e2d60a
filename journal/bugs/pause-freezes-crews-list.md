# A short pause froze a crew's list for minutes

**Found by** a model tester (`pause_freezes_crews_list`). With 12,000 calls and 40 crews, after pauses of 1 and 2 s, 17 crews lacked a new SOS 30 s later. It came with [shared lists](crews-blank-the-desk.md), and was never released.

**Cause.** A list was kept for twice the time that it took, times the number of lists held. A pause during its making counted as its cost.

**Fix.** No list is kept for over 25 s.

**Test.** `TestAListThatAPauseDrewOutIsSoonMadeAgain`.

**Cost.** Hundreds of different lists of 200,000 calls can take over half of the crews' turns. That was not measured.
