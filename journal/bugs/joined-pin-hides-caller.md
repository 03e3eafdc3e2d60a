# A join took a caller's exact position off the map

**Found by** a model tester (`joined_pin_hides_caller`).

**Cause.** A row had its main call's position, however vague, and even if that caller had left it.

**Fix.** It has the surest: one that has not been left, then one within 100 m, then the graver call's.

**Not taken.** A pin for each call. Pins and rows would then count differently, and the desk has said that it is one emergency. Each call's card has its own position.

**Test.** `TestARowIsPinnedAtItsSurestPosition`, which failed without it. **Cost.** The index is built again once.
