# A pack that one start could not read counted as damage for good

**Found by** a model tester (`unreadable_pack_is_damage_for_good`). After one start of 5 s that could not open a pack, `status` said `damaged: 49` at once, and after every later start, though all messages were back. No release had this.

**Cause.** [The fix for a deleted pack](lost-pack-is-not-counted.md) noted a hole for each file of own messages that a start did not find, and an unread pack shows none of its files. `TestPackThatShowsNoMemberCountsAsDamaged` would have told, but the new test's file had the same name and replaced it.

**Fix.** No such hole is noted while a pack has yet to be loaded, since that pack is counted by itself. The lost test is back, unchanged. `TestPackThatOneStartCannotReadLeavesNoDamage`.

**Cost.** A file of own messages that is really missing at such a start is not counted. Its messages are fetched again all the same.
