# Fast clocks that were put right together kept their fast dates

**Found by** a tester, which was a model, on real nodes (`two_fast_clocks_stay_fast.py`). Two nodes were an hour fast, and both were put right. The next SOS was dated 3,598 s ahead.
A desk that got it in a catch-up said that it had waited 1 s, marked as unsure, where it had waited 44. `8177236a` is right.

**Cause.** It came with [the dates that do not go back](clock-set-back-unheard.md). Most of the senders that the node had heard had passed its clock, so it took that clock to have been set back.
Stored dates cannot tell the two apart. The neighbours' present clocks can.

**Fix.** A node whose clock is behind its own last message asks its neighbours for the time, every 5 s (`node/clocks.go`). If most agree with its clock, it dates by that. If most have passed it, it was set back,
even if it has heard no message of theirs. With no majority, the stored dates decide as before. Earlier releases ignore the question.

**A wrong first guess** was that agreement settles it. A power cut can set two clocks back alike. So agreement counts only while under 500 messages are dated after the clock, since no folder need forget a time with so few.

**Tests.** `TestFastClocksThatArePutRightTogetherGiveTrueDates` and `TestSOSFromAClockThatWasSetBackReachesAForgetfulPhoneThroughANeighbour`.
`TestClockThatIsSetBackIsShownAndCounted` got a second neighbour with a slow clock, since its SOS was now handed over, and it is there to test the reader.
`TestFullPhoneKeepsNewSOSThatArriveAmongOlderOnes` makes its old SOS by setting a clock back, and got a relay with a slow clock for the same reason.

**Cost.** Two new kinds of flow record, which a node with a sound clock never sends. A neighbour can learn a node's clock, as it could from any message.

**Left** (`TestKnownBugFastClockThatIsPutRightKeepsItsDatesAmongOtherFastOnes`). Dates stay ahead with nobody to ask, or after 500 messages under the fast clocks.
A true date could then hide an SOS from a node that has forgotten that time, which is worse than a wait that is too short. To give both, a message would need two dates, and released nodes refuse any other format.
