# The first version, and the choices that everything else rests on

`v0.1.0` is commit `e548390`. It was the first to pass `village` under both `sim` and `drill`, and `leipzig`
and `town` under `sim`, with nothing refused and a README. On seed 1 the referee gave `town` a spread p99 of
2.10 s and an airtime ratio of 1.69. The commit before it with a README refused 198 sends on `town`
(`overload.md` says why). Later speed is measured against `e548390`.

These choices were made on paper before any code ran. None was built both ways.

## An id that leaves out the time

A retry with the same idempotency key must be the same message, even on a disk restored from before the first
try. The retry cannot know the first try's time, so the id cannot cover it. But catch-up wants keys in time
order, so that "the newest 100" is one small range.

- *No time in the key.* Every difference is then scattered: 162 KB for 100 messages in 5 million, against 4 KB.
- *Treat the second copy as already held.* Two nodes with different copies then differ for ever, and a hostile
  origin can make as many such pairs as it likes.
- *Replicate both, and hand over one.* Sets converge, and the cost is an index by id. We took this.

## Age counts waiting, not flight

Fresh messages go before backlog, by their age. Had age included flight, the limit would have had to exceed
the time to cross the largest mesh, 10 s or more, and then returning boats would release 1,200 "fresh"
messages at once. Waiting alone is near zero for a live message however far it has come, so 3 s serves any size.

## A distance is fixed for a heartbeat

A node that finds a better parent switches at once, but tells its subtree only with the next heartbeat. To
pass on each gain would send an advert to up to 20,000 phones for each. It also means that two beacons with
the same heartbeat number can be compared, which short cuts depend on.

## An orphan makes every link eager

Broadcast, unlike routing, survives a cycle: it costs one duplicate. So a node that has lost its parent and
has no feasible other does not retract its whole subtree's routes. It floods locally for the second or less
until a newer heartbeat comes.

## The radio states its rate

Windows and frame sizes have to be in milliseconds of airtime. Estimating the rate from drain reports looked
fragile, since retries and batched reports both lengthen them, and a driver knows whether it is Bluetooth.
The price is that a radio much slower than it says gets queues that are too long.
