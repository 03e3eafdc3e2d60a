# Fast clocks that are put right together keep their fast dates

**Found by** a tester, which was a model, on real nodes (`two_fast_clocks_stay_fast.py`). Two nodes were an hour fast, and both were put right. The next SOS was dated 3,598 s ahead.
A desk that got it in a catch-up said that it had waited 1 s, marked as unsure, where it had waited 44. `8177236a` is right.

**Cause.** It came with [the dates that do not go back](clock-set-back-unheard.md). Most of the senders that the node had heard had passed its clock, so it took that clock to have been set back.

**A failed attempt.** A node whose clock is behind its own last message asks its neighbours for the time, every 5 s (`node/clocks.go`). If most agreed with its clock, it dated by that.
A power cut can set two clocks back alike, so agreement counted only while under 500 messages were dated after the clock. That cured the script, but [hid an SOS](agreeing-clocks-hide-sos.md), and was undone.

**What stays of it.** If most neighbours' clocks have passed the node's, it was set back, even if it has heard no message of theirs (`TestSOSFromAClockThatWasSetBackReachesAForgetfulPhoneThroughANeighbour`). Earlier releases ignore the question.
`TestClockThatIsSetBackIsShownAndCounted` got a second neighbour with a slow clock, since its SOS was now handed over, and it is there to test the reader.
`TestFullPhoneKeepsNewSOSThatArriveAmongOlderOnes` makes its old SOS by setting a clock back, and got a relay with a slow clock for the same reason.

**Cost.** Two new kinds of flow record, which a node with a sound clock never sends. A neighbour can learn a node's clock, as it could from any message.
A fast clock that is put right also keeps its dates while most of its neighbours' clocks are still fast, [by up to 30 days](far-clock-keeps-dates-ahead.md).

**Open** (`TestKnownBugFastClockThatIsPutRightKeepsItsDatesAmongOtherFastOnes`). The folders and clocks are the same as if all had been right, and had then been set back.
A true date could then hide an SOS from a node that has forgotten that time, which is worse than a wait that is too short. To give both, a message would need two dates, and released nodes refuse any other format.
