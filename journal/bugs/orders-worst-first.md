# Orders were fetched worst first

**Found by** a model that studied catch-up. On Bluetooth an order in force took 84 s among 2,000 expired notices.

**Causes.** A holder named its best order first, and the asker put each at the front of its line. And an order that a search had already listed kept its place among the backlog, behind all the others that were named.

**Fix.** The holder names the best last, which also helps a newcomer of an earlier release. A named order goes to the front wherever it stood, and does not wait for the tree, during which backlog would fill the link.

**Test.** `TestTheBestOrderIsFetchedFirst`, one case for each cause.

**Cost.** A live order that is named to a full phone may reach it twice.
