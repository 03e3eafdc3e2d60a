# Two drops made a boat refuse every status

**Found by** a model tester, attacking [the fix for slow backhauls](slow-backhaul.md). On sound 8 Mbit/s links, 40 of 40 were refused.

**Cause.** The narrow path was told as the radio's rate, so it became the typical rate that admission goes by, and it was never lifted.

**Fix.** It has a record of its own, and ends once 64 KB have come in 2 s.

**Since then,** the rule and its record are gone. Only [a survey](../design/paths.md) makes a path narrow, and lost links do not.

**Cost.** A node of 7fbccfa ignores the record, so its side of such a link does not start gently.
