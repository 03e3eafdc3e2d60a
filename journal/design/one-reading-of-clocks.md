# One reading of clocks, and no one estimate

## The problem

About 1,000 lines in the index, the notices, the roll and the library allow for wrong clocks. A review asked for one estimator of offsets in their place. Eleven places worked out for themselves whether a message shows its sender's clock, and what it shows.

## What was merged

Package `skew` has that reading, and the slack of two minutes. The index and the notices use it, and no behaviour changed.

## What was tried

One estimate for each sender is what an estimator would give. Each rule was switched to such an estimate in turn.

| one estimate for each sender | what went wrong |
| --- | --- |
| The latest that was heard live, as orders have it | A call came late from a clock five hours slow, which was then set to one hour slow. Its wait showed as 4 h 20 min, and not 20 min. |
| The first that was heard live | A desk that had been heard with a right clock came back five hours slow. Its order for four hours was over as it arrived. |

A call's date needs the clock as it was next heard, and an order needs it as it is now. Both mistakes passed the tests of clocks that were run, so each now has a test: `TestALateCallsWaitGoesByItsSendersClockAsItWasNextHeard` and `TestALateOrderGoesByItsDesksClockAsItWasLastHeard`.

An estimator that kept every sender's whole series could answer both. It was not built: a phone would keep a row for each live message, where it now keeps them only for stations and for slow clocks.
The other rules are about the node's own clock, and no sender's. `steps.go`, `pause.go` and `lastrun.go` ask whether it was set or paused, and the library's `dates.go` whether it was set back. They need many senders' readings on each side of one moment.

## The review's other advice on libraries

| advice | outcome |
| --- | --- |
| One helper for "write, then rename" | `support/draft`, for exports, CAP files and receipts. A backup keeps its own, since it locks its draft, syncs it and compares it with the file that it replaces. |
| `x/time/rate` for `gate.Buckets` | Not taken, by reading. A limiter cannot give back a token whose time has come, which a failed send needs, and the map of names and its sweep would stay. Those are all but six of its lines. |
| Real rows in SQLite | See [a long history](long-history.md). |
