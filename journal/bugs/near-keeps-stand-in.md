# A follower with `--near` kept a cancelled call as open

**Found by** a model tester. A desk that caught up got updates before their calls. Followers of the export and the feed were given the stand-ins, and nothing more once the first messages had placed them far away: 20 of 20 stayed open, with no `missed`. `e3c66b8` did so too.

**Cause.** A stand-in is given wherever it is, since the follower may hold its call. Once it was whole, it counted as having been elsewhere all along.

**Fix.** A call that has an update, and whose first message came after another about it, may be known to a follower that is past that other message.

**Test.** `TestAFollowerThatWasGivenAStandInHearsOfItsEndWhereverItIs`.

**Cost.** After a catch-up such a follower may be given changes to some far calls that it never held.
