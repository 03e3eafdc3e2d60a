# A full desk's export gave too low a `heard`, so its close held only there

**Found by** a model tester, on real nodes. `a28b1ab` has it too.

**How it showed.** The desk had given up a call's first message. The export said `heard` 2 and the feed 3. A close with the export's number left the call open on the other node.

**Cause.** As for [`next_seq`](export-next-seq.md): the export's fold did not know that the node had given up any SOS.

**Fix.** It takes `given_up` and `sos_kept_since` from the node's status.

**Test.** `TestAFullNodeCountsAFirstMessageThatItHasGivenUpAsHeard`. The tester's script fails before the fix and passes after it.

**Cost.** None.

**Test today.** `TestADeskThatLacksTheFirstMessageClosesItOnlyIfItWillNeverCome`, only in part: it checks the close, and not the export's `heard`. The tests that are named above are gone.
