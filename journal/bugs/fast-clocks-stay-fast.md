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

## Why one date is not enough

`TestKnownBugFastClockThatIsPutRightKeepsItsDatesAmongOtherFastOnes` shows it. While a call has only one date, any rule that makes it true here also hides an SOS.

1. Take the run of `TestSOSFromTwoClocksThatWereSetBackWhileCutOffReachesAForgetfulPhone`, and add an hour to every clock. Two fast clocks are now put right, and no node can tell the two runs apart.
2. In both, the phone has given up a later message of the caller's, and forgotten that time. So it must take an SOS with the clock's date for a repeat, [or hand some message over twice](clock-set-back-unheard.md).
3. The caller is cut off from that phone, and may never meet it. So it cannot learn whether there is one.

Knowing that the new time is the true one, as from NTP, does not help: by 2, the SOS is hidden all the same. A wait that is too short, and is marked, is the lesser harm.

A second date would give both. These ways to carry one were considered, by reading, and none was built.

| where | why not |
| --- | --- |
| A new field | Released nodes ban a neighbour that sends any other format. |
| The nonce or the body | The id covers both, and a retry must keep its id. |
| A twin with the other date | Only the first to arrive is shown. A catch-up brings the later date first, and a forgetful phone that gets the earlier one first hands over neither. |

## Still open

This was listed as a proof that no fix exists. A model reviewer moved it back: it rules out only designs in which the message's date is all that a desk goes by.
The sender knows both dates. It could keep the later one, and send a second, signed message with the call's id and its clock's reading, which released nodes would store and relay.
A desk would then date the call as `8177236a` did, and the forgetful phone would still get it. [A desk whose clock is set](setting-desks-clock-ends-order.md) already corrects its orders by a later message. That was not built.
