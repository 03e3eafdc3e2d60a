# A full folder keeps a call's words with the call

## The problem

[The outside check](upgrade-check.md) found a cancelled call open again on a full node. The old store had kept each word on a call while it kept the call.
The write-once store deletes whole files by date, and had lost that rule unnoticed: its test brought calls and ends live, in order. A catch-up goes backwards,
and within a second in any order. A close from a slow clock, or an end whose call's first message has gone while an update stands in, does the same.

## Options

| option | result |
| --- | --- |
| Break ties of date the other way | On paper. Within a second no order of files is right. |
| A file waits for those with its calls, and a circle goes at once | On paper. Each file has words on the one before, so one late call closes a circle round all of history. |
| Readers hide a call from before `sos_kept_since` | On paper. It hides the old SOS that a boat has just brought. |
| A new state, "unknown" | On paper. A follower who had been told `cancelled` would still be told less. |
| The ledger remembers that a call had an end | On paper. It needs a new format, and cannot say whether the end saw the pleas that are left. |
| **Before a file goes, its words that a plea elsewhere needs are written as a piece** | Chosen. Pieces existed for lowered limits, so the format is the same. |

A reply is needed by any plea of its call, since its clock may be another's. An update is needed by the first message and by earlier updates: without it a
call would show as closed though she had asked again. In the usual order the pleas have gone first, and nothing is written.
A piece stays while a file with such a plea does. Pieces that need only each other go together.

Pleas are found by reading the files of about the same date, up to 16 MB, once each. The ledger would find a first message anywhere, but no update, and under the node's lock.
The cost is one more read of each file of SOS before it goes, and 20 bytes of memory for each message in those 16 MB.

## Whose words come first

Words have a third of the room, and at first whichever came up for deletion first took it. So helpers' replies could leave none for an end: of 60 ended calls with three long, older replies each, 29 were open again at once.
Only a caller or a trusted key can end a call, so the last third of that room is now kept for their words, and none of the 60 reopens (`TestStrangersRepliesPushOutNoEndOfACall`).
The price is that others' replies have two ninths of the room, and so have the closes of a desk that the node does not trust.
With 275 of those in 400 KB, dated before their calls, 69 calls outlasted their closes, and none had before. It was taken since that needs a narrow range of load, where any larger flood of replies set the old fault off. To throw out pieces that are staying would waste no room, but needs two kinds of piece. It was not built.

## Checks

| test | with the rule switched off |
| --- | --- |
| `TestNoPleaOutlastsALaterWordOnItsCall`: 48 seeds of bursts in any order, slow clocks and restarts | 6 of its first 6 seeds fail |
| `TestCallThatCameByCatchUpDoesNotReopenOnceItsEndIsGivenUp`, on real nodes | fails |
| `TestEveryReaderAgreesWithThePlainModel`, which now ends each history on a full disk | failed on its fourth seed |

The long outside check then kept every promise on seed 1001.

## What is left

A call can still outlast its end, and is then marked `partial`, [also if that end was from a slow clock](../bugs/slow-close-lost-with-no-doubt.md), unless the call came late and the index has seen no word of that clock:

- if callers' and desks' own words pass their share, from a ninth to a third of the room. A stranger can make calls, and say any amount about them (`TestKnownBugEndsGoBeforeTheirCallsOnceWordsFillTheirShare`);
- if the call arrives after its end has gone, [as after a small rise of the limit](../bugs/raised-limit-opens-ended-calls.md), and [the store has not remembered that end](../bugs/village.md#what-is-left), or in a file more than 16 MB away by date;
- if it is the node's own, and the room for replies to those is full;
- if the disk has no room for the piece, hangs for 5 s, or has damage in that segment.

To let callers' and desks' words take nine tenths of the room was tried. It cured that test. But a flood of words on one call then left 13 other calls on the disk, where `TestFloodOfWordsOnACallThatStaysLeavesRoomForCalls` wants 100, so it traded a marked answer for lost SOS.
On paper, a limit for each call only makes the flooder use more calls. Left to try: write the files of those calls again without their pleas, which needs the store to know that a word ends a call.
