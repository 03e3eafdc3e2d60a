# A refused `station set` took effect

**Found by** a model tester, as a lead. On a wholly full folder the command failed, and the node had the new name.

**Cause.** The setting was saved before the word that tells of it was refused.

**Fix.** The old setting is put back. If that fails too, the error says that the new one is saved.

**Test.** `TestASettingThatIsRefusedForRoomTakesNoEffect`, which failed before. **Cost.** None.
