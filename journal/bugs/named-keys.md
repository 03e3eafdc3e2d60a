# Keys that a neighbour only named made a node forget real ones

**Found by** a model tester, by reading. Then shown on a store: 60,000 named keys from the future made a 300 KB folder forget everything up to the present.

**Cause.** The oldest keys are forgotten first, so keys from the future filled the memory for good.

**Fix.** Missed keys from over a minute ahead, of both the clock and what the phone holds, get a quarter of the memory and at most 65,536. A bound on all missed keys was dropped on paper: a full relay would then neither name nor admit to hiding an honest boat's.

**Test.** `TestKeysNamedFromTheFutureDoNotMakeAFolderForgetThePresent`.

**Cost.** Past that share such keys are listed again by each search. Still open: named keys with past times spread, keep `catching_up` true, and push out older real keys. A key has no signature.

**No fix for `catching_up`.** A liar that names a key and leaves sends the very bytes of an honest full relay whose source is away, so a node must say the same after both. After the honest one it does lack a saved message,
and to stop saying so would be a wrong answer. Proof would not help: a signature can be checked only with the body, which is what the relay gave up, and anyone can sign a message and withhold it.
`unavailable` tells the application that only such keys are left. `TestKnownBugKeyThatANeighbourOnlyNamedKeepsANodeCatchingUp` is expected to fail.

**An expiry was tried,** of two minutes. It is such a wrong answer, only later: the node said that it was current while it lacked a saved SOS whose holder was away (`TestNodeIsNotCurrentWhileTheOnlyHolderOfANamedSOSIsAway`).

**Still open:** named keys share the memory with real ones (`TestKnownBugKeysThatANeighbourOnlyNamesPushOutRealOnes`). A bound on them, of a sixteenth of the folder, was tried on the simulator's disk, and cured that.
But each search then offers the rest as news. A newcomer that can keep about 5,000 of an honest 24,000 fetched 9,723 in 30 s (`TestBoundedNewcomerStopsAtWhatItCanKeep`). By the code, it would not name those keys to a desk behind it either.
Left to try: a second span, in which only the missed keys are forgotten. It needs a new field on the disk.
