# Two clocks that were set back together hid an SOS

**Found by** a tester, which was a model, on real nodes (`two_clocks_set_back_hide_sos.py`). A caller and its neighbour were cut off from a small phone, and both started again an hour slow.
The caller's SOS never reached the phone, which said that it was current. `e3fcdc62` hands it over. `8177236a` does not.

**Cause.** It came with [an attempt to give true dates to fast clocks that are put right together](fast-clocks-stay-fast.md). A node trusted a clock that its neighbours agreed with, unless it had many messages dated later.
But a node that is cut off has not had the messages that made the phone forget that time.

**Fix.** Agreement no longer counts. Neighbours' clocks can only show that a node's own was set back.

**Test.** `TestSOSFromTwoClocksThatWereSetBackWhileCutOffReachesAForgetfulPhone`.

**Cost.** Fast clocks that are put right together keep their dates again, as at `e3fcdc62`. The test of that cure went back into `TestKnownBugFastClockThatIsPutRightKeepsItsDatesAmongOtherFastOnes`.
