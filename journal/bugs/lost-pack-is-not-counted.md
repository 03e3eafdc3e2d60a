# A pack with both tables damaged was not counted as damage

**Found by** a model tester (`zeroed_own`). A zeroed pack took 16 saved SOS, and `status` said `damaged: 0`. Only the log told of it. Before packs, the same harm to the loose files was counted. A small pack has both tables in one sector.

**Cause.** Damage is noted for the files that a start finds, and such a pack shows none.

**Fix.** A pack that the start cannot load counts as one damaged place until it is loaded: at once if its tables are damaged, and after a minute if its reads fail. `TestPackThatShowsNoMemberCountsAsDamaged`.

**Not mended.** Its messages come back only from a backup or a neighbour, even where their bytes are sound, since only the tables have the names that their checks need.

**A deleted pack** was not counted either, nor was any missing file of own messages, since an empty stand-in has no hole. Each now counts as one damaged place, if it had the only copy of some message. `TestDeletedPackCountsAsDamaged`.

**Cost.** None.
