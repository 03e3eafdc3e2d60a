# An SOS that the neighbour had showed as not passed, behind thousands that were never sent

**Cause.** After a lost link the origin asks about every SOS that awaits word, the latest first. A backlog leaves oldest first, so
the few whose answers were lost came last: 30,000 keys take 14 s at 160 kbit/s.

**Fix.** The node remembers which of its SOS have gone out on any link, and a sweep starts with those. A restart loses that list,
and the sweep then goes as before.

**Test.** `TestSOSBehindAVeryLongBacklogPassSoonOnASlowLink`.
