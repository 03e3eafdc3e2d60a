# A program that went on filling the disk took the reserve

**Found by** a model tester (`busy_filler_eats_reserve`). Of 100 SOS, 97 were refused.

**Cause.** A sync cut a few sectors from the reserve, waited for the disk, and then wrote. The other program had taken them by then.

**Fix.** `rival.go`. If two cuts have not helped and the disk has no free room, the sync cuts half of the reserve, and at once sets that aside for its log, its file of own messages and any head that is due, by `fallocate`. While the disk stays full, for up to a minute, the segment stays open, only the owner's SOS and marks are taken, and the limit does not fall.

Since [SOS are saved inside the reserve](busy-filler-on-xfs.md), this is only for a reserve that a snapshot shares (`TestRivalKeepsNoSOSOutBesideASnapshot`).

**Tests.** `TestProgramThatGoesOnFillingTheDiskCostsNoSOSAndNoHistory`, and the model's step "rival". On ext4, the script saved 100 of 100 in seven runs, with the other program trying every 0, 1 or 10 ms.

**What failed.** At first the store went on making room, which closed the segment and so gave that room back. It saved 17 to 100.

**Not built.** Room that is always set aside would need no race, but needs an empty file of own messages in every segment.

**Cost.** It is still a race, of two calls in a row. The reserve then holds about 200 calls of 1 KB. A crash in that state leaves up to 170 KB set aside for good, since `own` is never deleted. Other systems than Linux behave as before.
