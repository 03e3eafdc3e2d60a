# A message says what its writer had seen

## The problem

Seven open wrong answers had two causes. Readers rebuilt what a writer had known from clocks and from `seq`, `seen`, `heard` and `voids`, each
added for one bug. And five places wrote acts, each guessing what the user meant: an update could silently become a call. Each fix had bred another bug.

## Options

| option | result |
| --- | --- |
| More rules in the reader | Tried before: [two rules for repeated details](../bugs/mobile-words-move-call-back.md) ignored real moves. |
| Each message lists the ids of its parents | Not built. A lost message cuts the chain, and full phones lose messages by design. |
| Each lists every id that it saw | Not built. It grows with each update, and a tracker sends thousands. |
| A counter for each phone | Not built. A restored phone uses its numbers again, and cannot know that it was restored. |
| A counter for each random run, and the highest seen of each | Chosen. An update in an unbroken run needs no `saw` at all. |

A throwaway model of the last had no wrong answer in 20,000 histories. It left out claims, retries, released messages and size. These came up when it was built:

- **The highest counter is not enough for a close.** A catch-up brings the latest first, so a desk can hold update 3 and lack update 2, which says "this is
  real now". The plan was to show "1 missing" and let the close stand, which would have lost a promise that `heard` kept. So `saw` has a mask of the messages not read.
  An unread update with no words does not reopen the call, since the later one carries its details.
- **A body has room for one value, and the model kept sets.** An update that repeats one of two rivals would decide between them. So it repeats a detail only
  when that has one value and no missing update can have another.
- **A cap on `saw` must not leave a call open for good.** An app starts a run at each launch. It lists 12 runs, and the reader takes the rest from the updates that those name.
- **An unknown act is a new call to a released reader.** So a note goes as a `withdraw` whose `seq` is too low to take anything back, with the real act in `does`.
  `cancel` and `update` were the other disguises, but from the caller's own node they count. As a status, a full mesh would refuse it. Later acts go the same way.
- **The first message has no stamp,** so a retry of it has the same id even from a restored disk, and an SOS reads nothing before it is saved.
- **`seq`, `seen` and `heard` could not be deleted.** Released nodes need them to read new acts, and the manual tells scripts to use them. They are in one file, `unstamped.go`.
  `voids` is gone, with the exception that needed it: a claim with no `seq` after a fast clock's close is now "unconfirmed".

## Exercises

An exercise is a notice on the topic `exercise/ID`. A new kind of message would have needed its own keeping on full phones, its own expiry, and a disguise for released ones.
The node could mark every call made meanwhile, but then a real SOS from a script or an old page would be closed as practice. So only the sender marks.
`exercise end` must go on closing unmarked calls for counties that never declare one, but a repeated `--yes` must not close real calls. So that default ends once the node knows of any exercise.

## Checks

`calltest` has a model in which each act holds the set of acts that its writer had. `go test ./internal/dispatch/call -run Plain -histories 30000` made 474,358 looks at nodes with
restores, lost messages, stale screens and clocks up to 1,000 hours wrong: none differed, and 13,967 showed two positions.

The released reader's own random test found three differences in the first fold, all in the counts on ended calls: a tie of `seq`, a reopening by an untrusted key, and a
claim between a close and its reopening. Each now reads as it did.

Of five rules that were broken on purpose, 500 histories caught four. The fifth, a repeat beside a missing update, has a story of its own.
Beside real nodes of `b099ad5`, 13 acts of every kind gave the same state and counts after each, and no note made a call.

`go test ./rescue -histories N` plays the same histories on real nodes that meet in pairs, and reads each through the page's board, the feed, the export, `mobile` and the library.
It found a bug that `b099ad5` has too, by its code: a claim that a node had heard while its own clock was far ahead set the call's `taken_until`, so the call stayed under Not taken whoever took it later.
With that fixed, 200 histories of 60 steps agree.

## Cost

`go test ./internal/dispatch/call -bench Fold`, on a busy 32-core AMD EPYC VM: 1.7 µs for a call of one message, 0.3 ms with 100 updates, 20 ms with 6,400, and 84 ms under a flood of 15,000 acts.
A stamp adds 18 bytes to a body, `saw` 16 and 8 for each further run, `since` about 12 if a detail has ever changed, and `once` 18 if there is an idempotency key.

Ending 10,000 calls took 1.2 s of the node's CPU at `b099ad5`. With a read of the index before each close it took 6.4 s, and reading 4,096 calls at a time 3.4 s.
The rest is the price of showing every call, and of folding each from history for the preview, the ending and the index.
