# A bounded disk

## The problem

At 200 messages a second a 2 GB folder was full in 5.5 hours, and a new phone filled 100 MB with other people's history in 9 s. From then on
it showed no new call and refused its owner's SOS. Its inbox answered 507 for ever once the marks had used their reserve. As a relay it let an SOS go
from memory to make room for status, and the phones behind it said that they were up to date. Each was shown with two or three real nodes, in seconds.

Deleting old records is the small part. Reconciliation would fetch them again, the inbox would hand them over again, and a cursor is an offset in the log.

## What a search compares

These were weighed on paper. Only the last was built.

- **A horizon**: ignore keys older than some time. It costs nothing, and a phone whose clock is slow is then never heard by catch-up.
- **Answer from the bodies held, ask with all that was had.** Lots are scattered through all of history, so every old range differs for ever. At 2 GB that
  is some 400,000 keys listed on each search, every 20 s.
- **Two states, held and given up.** A node that hears "gone" must then either note the key as given up, and never get it from the origin, or not note it, and
  have millions of keys listed again at each search.
- **Three states: held, given up and missed.** All three are compared together, so neighbours are level whatever they keep. Missed keys are asked for
  one by one on each link, with each miss charged a hundred times its airtime. A newcomer's cut is the same state, so it needs no horizon either.

The horizon comes back only when even the keys do not fit, and there it is a span and not a floor, which spares the commonest wrong clock.

## Giving up space

- **Punching holes** keeps offsets for free. But a lot of one in 16 pins about 40% of 4 KiB blocks, the file's length still grows, and it is not portable.
- **Copying what stays to the head of the log** changes its cursor, and shows it to followers again.
- **Rewriting a segment with each record's offset beside it** costs 12 bytes a kept record and keeps the index and every cursor. A table of offsets would be quicker
  than bisecting the file, but one damaged table would cost a whole segment of the phone's own messages. The record's check already depends on its offset, so the entries check themselves.

The index takes 83 bytes a message, so keys that are given up move to sorted runs. Ids need their own section, or a twin of a given-up message would be handed over.
Together they take 14.9 bytes at 200 a second, 15.2 at 20, 16.1 at one, and 17.2 at one in 100 s. The price is one page read in each run for every new message.
Checking only keyed messages would save that for some traffic, but lets an origin have one id handed over twice. Runs four times as long would save two thirds of it,
and need a tenth of the disk to merge in. As it is, the store's CPU for a message goes from 15 µs to about 110 µs as the runs reach their cap, which is the largest cost of this design.

## Shares

Status strictly before SOS would leave a relay full of SOS with no status at all, not even for the phone next door that was off for a second. So whole segments have a fixed share.

| whole segments' share | `long-flood` under `sim` | 30 of its phones under `drill`, with all of its sends |
| --- | --- | --- |
| half | every promise kept | 33 messages never reached a boat that was away for 45 s |
| five eighths | every promise kept | every promise kept |

In the drill each phone's own messages take ten times as much, and a real index keeps the size that it once had. Half then came to about 48 s.

## What I got wrong

- **A full node asked only for missed messages that were newer than the middle of its history.** In `long-flood` 64 deliveries failed. A boat came back with old status, a
  second boat thinned it early and told a third that it was gone, and the third never asked the residents, who had it. That was a clock deciding delivery. What a neighbour
  calls gone is now asked for whatever its time.
- **I ordered segments by one median time.** A newcomer fetches SOS much further back than status, so its newest status shared segments with its oldest SOS. Each level now goes by the kind that it drops.
- **Any segment was overdue after twice the limit had arrived**, to bound fast clocks. A late joiner whose limit was then lowered lost its newest status first. Only one that is ahead of live traffic is overdue now.
- **I took a hole in a closed segment for damage.** Recovery itself closes a segment, just after a torn group, and a second power cut there left the tear with no seal after it.
  The test that cuts the power at every step found it at step 512.
- **A guess made a neighbour a holder.** Asking every link for a missed key told the puller that they all had it, so the message was not forwarded to those that lacked it too.
- **A failed disk fetched faster than it could pass on.** With no pacing, 7,000 messages were fetched 56,000 times over before the slow neighbour had them. Backlog now waits by key until the spill has room.
- **The spill went back to the disk once a second**, which suited a failing disk. A sound one that was briefly behind then took 34 s to get level, and now takes about 14 s. That was 12 s away from 1,000 messages a second, on 10 MB, one run each.
- **A phone full of its own messages had a catch-up budget of nothing**, so it declined a boat's SOS instead of relaying it. A disk that keeps nothing now has no budget.
- **Missed keys could be written into the room kept for the owner's SOS.** A wiped 1 MB node refused that for over a second while it caught up.
- **A segment kept its whole thinning alive**, through a pointer to one field. The heap was 55 MB after six hours of peak, and is 5.5 MB.

## Late joiners

History has to stay in order of arrival, for cursors and for the inbox, and a catch-up has to go newest first. Sorting by senders' clocks would put a fast clock on top for good,
and bury a live call from a slow one. So each record says whether it came late and when, and only late ones are placed by their senders' clocks.
