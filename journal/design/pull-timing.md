# When to pull, and how often to announce

## The problem

In `tidewater` some 22 tree links break each second. A message that meets a dead link waits for an
announcement, then for the pull timer, then for a round trip. But a lazy neighbour on another branch often
has a message first with nothing broken at all, and each needless pull costs about two duplicates.

## Options

The commit with these as variables is `264eba0` (`BusyTick`, `WaitTrips`, `DefaultPullWait`, `MaxLag`). The
valley is the thinned one of `link-choice.md`, one run a row. A round trip is about 27 ms.

| announce every | pull after | p50 (s) | p99, watched (s) | p99, all (s) | airtime ratio |
| --- | --- | --- | --- | --- | --- |
| 100 ms | 1 round trip | 1.85 | 2.45 | 2.51 | 1.803 |
| 100 ms | 3 | 1.88 | 2.50 | 2.58 | 1.719 |
| 100 ms | 6 | 1.90 | 2.56 | 2.65 | 1.672 |
| 100 ms | 20 | 1.91 | 2.73 | 2.78 | 1.622 |
| 50 ms | 6 | 1.85 | 2.45 | 2.52 | 1.705 |
| 300 ms | 6 | 1.89 | 2.57 | 2.79 | 1.638 |
| 100 ms | 6, with nothing added for the tree's queues | 1.89 | 2.51 | 2.61 | 1.682 |

With idle radios the curve is flat: twenty times the wait costs 11% of p99 and saves 10% of airtime. We had
expected a cliff. Our reading is that links are watched as well: a dead parent is replaced in a third of a
second, so pulls cover only that moment.

Near capacity it is not flat. These change only the wait for status, and a few short cuts:

| pull status after | `town` at 800 a second, boats returning | thinned valley, 2 KB bodies (92nd percentile) |
| --- | --- | --- |
| 4 round trips | duplicates reach 12%, then every phone turns to pulling | 5.3 s |
| 6 round trips, plus a second times the traffic's share of the radio | duplicates 8%, 92nd percentile 2.3 s | 4.8 s |

And on `bluetooth`, where a loaded round trip is 300 ms, SOS p99 over the first 20 s of load was 2.5 and 3.0 s
with four round trips, against 3.9 and 3.0 s with eight.

## Wrong guesses

- **Adding the tree's whole lag to the wait.** A message's age includes earlier pull waits, so behind a phone
  that swallowed messages the wait grew at every hop. It is now capped at 300 ms.
- **One wait for both kinds.** We lowered it for SOS on Bluetooth, and lost the heavy scenarios without noticing
  for three rounds of changes.
- **That grafts caused the duplicates** (4 to 9% of copies). With grafts off the airtime ratio was 1.665, and with them 1.667.

## The choice

Announce every 100 ms: 50 ms gains 4%, but doubles a real node's wake-ups. Pull an SOS after four round trips.
Pull status after six, and later as the radio fills.
