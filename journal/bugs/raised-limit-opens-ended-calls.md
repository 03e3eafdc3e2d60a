# A raised limit brought in calls without their ends

**Found by** a model tester, once, as a lead. A model repeated it (`raised`): a node of 2 MB joined after 4,000 calls had been made and cancelled, and was then given 20 MB. It listed 392 of them as open and `partial`, for good.

**Cause.** It had given up the oldest of what it fetched, and missed all before that. With room it fetched what it had missed, but not what it had given up, where their ends were.

**Fix.** A folder that gives up a file while it has missed others [fetches that again](full-disk-cost-not-fetched.md) once it is under half of its limit, as after a full disk. A start looks for those at once. The same node then had all 8,000 messages, and no open call.

**Test.** `TestARaisedLimitBringsBackWhatWasGivenUpWithWhatWasMissed`.

**Cost.** Such a folder keeps the summaries of its latest deleted segments.

**What is left.** A limit that still cannot hold it all. At 3 to 6 MB, 206 to 552 calls were open and `partial`, since missed messages do not come strictly by date, and the node stops once it is full. A new node of 4 or 5 MB had 9, and one of 3 or 6 MB none. The store has since come to [remember the ends that it gives up](village.md), but not across the restart that changes a limit. `TestKnownBugACallThatComesAfterItsEndHasGoneIsOpen` has that part. Left to try: fetch missed keys strictly newest first.
