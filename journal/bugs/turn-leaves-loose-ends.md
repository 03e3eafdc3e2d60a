# A hub's dependant said "not passed", or `catching_up`, for ten minutes

**Found by** a model tester, on real nodes with no fault. With 16 dependants at a hub of cap 3, an SOS that every phone had stayed "not passed" in 1 round of 5. After a burst, a full dependant said `catching_up` with nothing missing.

**Cause.** A turn ends once both phones have the same messages, and a dependant calls again only for a new one. The question about its own message waits for a tick, and the answer for a sync, so the turn could end first.
And a node whose disk catches up with its spill, or loses messages, is not current until it has searched a link again.

**Fix.** A node with no link that is not current, or still awaits word, calls again after 2 s, and then after twice as long each time (`node/turns.go`). Such a link begins with the question.
To hold each turn until the answer would have slowed every busy hub.

**What I got wrong.** The rest grew only when a tick saw the link up. With turns shorter than a tick, a node that got no word called twice a second.
A node with no link also planned its dials at every tick, though it had nobody to call again. That changed the first dials of every world, and `overload` 3 was then 2 s late.
Its course is the old one again, but so small a change shows that such worlds have little to spare.

**Tests.** `node/turns_test.go`.

**Cost.** At a quiet hub, a message may take its sender one more turn. One that never passes takes eight in ten minutes. Such a turn carries up to 512 more keys.
