# Idle nodes dialled each other without end

**Found by** a model tester: nine laptops that each named the same two desks made about 1,400 dials a second, for ever, on 3.6 cores.

**Cause.** The desks had too few slots to give every laptop a second link. A desk closes a spare link for any caller, and a second link is
worth more than the whole dial budget, so the evicted laptop dialled back at once and evicted another. Where only a third link was at stake,
the budget slowed the same game to 5 to 25 dials a node a minute, but never ended it: five nodes with three slots each did that.

**Fix.** A node that a neighbour has closed on does not, for ten minutes, make anyone evict for a link that it wants only for safety. It still
takes any free slot, and still evicts for a first link, to join another piece, for a way to the root, or when it is starved. The game ends
as soon as the loss falls on a node that has had it before.

**Not done.** The tester's guess was a budget for the desk's evictions. By the same sum as above that would only have slowed the game, to one
eviction in three seconds. I also thought of a rest that doubles, but it leaves a trickle for the first hour, and needs a second rule to reset it.

**Test.** `TestNodesThatCompeteForSlotsFallQuiet` has nine such worlds, on three seeds each. Before the fix most runs made from 4 to 209 dials
a node a minute after two minutes; now none dials after its first 20 s. The tester's script makes 0 dials.

**Cost.** Where every phone in range is full, one that lost a link may go ten minutes with one or two links, where it used to take them in turn
with others. A neighbour's restart counts as being closed on, but that neighbour comes back with free slots. No format changed. Laptops
that still run `7fbccfa` go on storming among themselves.
