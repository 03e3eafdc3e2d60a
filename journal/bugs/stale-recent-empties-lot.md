# After some status, SOS alone emptied the lot

**Found by** a model tester, in [a wrong fix](live-call-dates-its-remnant.md), which has the cause and the cure. After 20 status and 4,000 SOS, a 4 MB phone held 2 of 2,000 old SOS, where it had held 136, and wrote 73 MB for 27.
The one segment with status dated all that was whole, so every later SOS counted as new until the lot was one in 512.

**Test.** `TestSOSAloneAfterSomeStatusLeaveALot`. **Cost.** None.
