# Keys that nobody holds held up a boat's SOS

**Found by** a tester, which was a model, on real nodes (`old_relays_lost_keys_hold_up_sos`). No release has it: it came with [the fix for half-upgraded relays](half-upgraded-relays-strand-sos.md).
Behind a full relay, a full phone of `b099ad5` knew about 40,000 keys whose messages were gone everywhere. A boat's 2,500 SOS then took 94 s to reach the desk. `8177236a` took 3.

**Cause.** Each window of such keys cost the desk a wait of 2 s, inside the search of that phone. So they held up what the phone did hold, every other source, and the next call.

**Fix.** Errands run beside the rounds (`pipe/errand.go`). Their sources take turns at one window, which goes only when no other record of the pipe waits.

**Test.** `TestKeysThatNobodyHoldsDoNotHoldUpAnotherSource` got none of the boat's messages without the fix.

**Cost.** A caller remembers up to 16,384 such keys for each of six sources.

## More keys than that

Each round noted the same first keys of the same first sources, so more than that hid a message for good. Found by a model, by reading.

**Fix.** A search of a source goes on from the first key that the last had no room for, and the source that has waited longest is searched first.

**Test.** `TestKeysThatNobodyHoldsHideNoMessageBehindAnEarlierRelay` hides one message among 40,000 keys. It never came without the fix. It now takes 2 minutes behind one source, and 15 behind seven, so it is still late.

**What failed.** One such place for a whole round, and not for each source: the seventh source was still never reached.

**Retired** with [version 3 of the link](../design/link-version-3.md), to which no such release can link. The code and those tests are gone.
