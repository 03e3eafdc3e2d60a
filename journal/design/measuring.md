# Measuring the radio and its links

## The problem

The released node planned with the rate that its driver stated, and took the driver's report that bytes had left as the truth.

| Case | Released | Cause |
| --- | --- | --- |
| `bluetooth` told 7 Mbit/s | Nothing refused, a third undelivered | Every threshold was a share of the stated rate. |
| `bluetooth` told 0.28 | An SOS took 47 s | The node paced itself to a fifth of its radio. |
| A 10 Mbit/s satellite path | It carried 0.5 | A few milliseconds of airtime in flight, over a 600 ms round trip. |
| 64 KiB of hidden buffer | An SOS took 17 s | The driver said that bytes had left, and they had only moved to another queue. |
| A 64 kbit/s port among fast nodes | Status came and SOS did not | The same, in the kernel's buffer. |
| Stalls of 0.5 s every 10 s | Seven times the spread, six times the dials | Each stall looked like a dead parent. |

## The window

Each link has a window of bytes that the neighbour has not acknowledged. It grows while the round trip stays within 1.5 times its least
plus 100 ms, and shrinks otherwise. An acknowledgement is asked for three times a window, at two bytes each way, so a fast link pays almost nothing.

We kept the driver's reports as well. They come sooner than an acknowledgement, so on an honest radio they keep its queue to a few
milliseconds where the window alone would leave 100 ms at each hop. The satellite case's slowest message went from a minute to 1.0 s.

Wrong guess: the least round trip began at a default of 400 ms, and on the satellite, which is slower than that, the window shrank for ever. It now starts unknown.

## The rate

| Option | Verdict |
| --- | --- |
| What the radio has carried | It finds a radio that is faster than stated, but only once it is busy, and a slow one is found too late: it is already a relay. Kept, as a floor. |
| The rate of acknowledgements | It measures a link's share of a busy radio, and that depends on what the node itself chose to send. Not built. |
| Trains of padding, timed against the least round trip | They work on an idle mesh, before the first message. Two are enough when the stated rate is right. Chosen. |

Mistakes on the way:

- **The quickest train** gave false highs, when the round trip that it was timed against had had a queue in it. The second quickest counts.
- **Trains on a busy radio** timed the queue. They wait until it carries under a quarter of its rate.
- **Trains only on links that have caught up.** A radio that is far too slow never catches up, so it was never measured. See below.

On `bluetooth` told 20 Mbit/s, the true rate being 1.4, nine phones in ten had between 0.95 and 2.1 by the first message.

## One weak port

Four fast nodes send 100 messages a second, and a fifth sits behind a 64 kbit/s port with a 300 ms queue, over real TCP. One run passed, and we
took the case as done. Many runs at once showed that about one in nine fell into a lasting state: a link ended, each new one was sent 38 KB at once, and that ended the others.

| Change, each on top of the last | Runs in which an SOS took over 30 s |
| --- | --- |
| Before | 11 of 104 |
| Trains on any sound link after 10 s, sized for the neighbour too; one very slow train lowers the rate at once | 1 of 16 |
| A round of search answers is at most 250 ms of the link. That was the 38 KB: 16 lists of 256 keys. | 1 of 24 |
| A phone that takes only SOS searches one link for status | 2 of 24 |
| What was carried counts only if it lasts two readings; a slow phone stays slow between two links | 1 of 32 |
| A train that does not come back counts as taking 3 s | 0 of 40, the slowest 11.4 s |

The middle rows are within the noise of each other. Each mended something real, and none was the cause. It showed only when status gave the measured
rate: in the bad run it stood at 7.9 Mbit/s for 85 s. One short train had slipped through the port's burst allowance, and each longer one was lost with the link that it broke.

## Slow phones

A phone pays a toll of two hops for each time that it is slower than its neighbours, so it becomes a leaf. A toll of five hops gave the same
SOS p99 on `mixed-town` (3.2 s against 3.4 s). One that is far slower gets only SOS and searches for the rest, since even announcements can fill its radio.

### The slowest phone of `mixed-town`

In about one run in three, one 2.5 Mbit/s phone got a few statuses 31 to 37 s after they were saved. A trace of that phone showed it 4,000
messages behind from the boats' return until the load ended, with a third of its radio lost to duplicates. Every late message had been saved by a boat 2 to 4 s after its return.
We noticed that at once and went after the duplicates anyway, which cost most of the time.

| Change | Seeds 1 and 4 |
| --- | --- |
| Old pushes on the side lanes are withdrawn too when a neighbour turns to pulling. They had raced its pulls. Kept. | Slowest 26.6 and 26.1 s; broken again under another pull wait |
| Four times the toll while the phone cannot branch | Broken, and 27.7 s |
| and no SOS pushed up to a slow parent that was got round. Most duplicates were SOS, 2.5 for each. | Both broken |
| Its backlog newest first | 16.3 s, and broken. Old SOS had nearly all of the backlog's share. |
| Ages are remembered once a phone is in range. Kept. | 30.2 and 11.6 s |

The cause was found by the unit test for the last row, which failed. A phone with no links marked its status as old when it saved it, so that returning boats
would not release a fresh burst. But the deadline runs from when it is in range, and it dials for some seconds. Those few messages had 30 s and travelled as backlog, which has 60.
They are now fresh.

### `tidewater-mixed` is still broken

| Build | Seeds | Reach broken | SOS p99 |
| --- | --- | --- | --- |
| With the toll and the SOS rule above, before boats' status was fresh | 501, 502 | 0, 0 | 6.6, 6.5 s |
| Without them (about 2315b1a) | 503, 504 | 61, 402 | 34, 31 s |
| With them again, and floods judged by the typical radio | 503, 504 | 10, 686 | 8.2, 28 s |
| That last change alone (36c7119, as shipped) | 504, 505 | 812, 4 | 28, 28 s |

So the first row was probably its seeds. A trace of 503 showed slow phones marking honest SOS as a flood, since a held-up wave took over 35% of their own radio.
That is mended, but it was not the main cause. The toll and the SOS rule are left out.

What remains is live messages, saved within seconds of the boats' return, that reach a few phones only when the backlog ends. The one that we traced had a single link.
Two suspects, neither tested:

- A returning boat fetches whatever is over 3 s old as history, and passes it on as old. In this valley live messages are that old, so it can outrun the fresh
  copy and turn a message into backlog for everyone beyond it. A fresh duplicate could promote it again.
- A link that has dropped offers is searched again only once the node is no longer behind on it, which here is 35 s later.

## Stalls

A node notes how late a link was that seemed dead and then spoke, and adds that to what it allows every link, fading slowly. With stalls
of 0.5 s every 10 s, slots taken stayed about level and spread went from 0.3 to 1.0 s, which is the stalls themselves.

## Floods

Keys do not say who sent a message, so a phone that catches up during a flood of SOS cannot pick the honest one. Its neighbours can, since
a flood is marked where it enters. Each keeps a short list of the latest unmarked SOS, at most four in 32 from one origin, and announces it to a
neighbour that has asked for over 1,024. The honest SOS went from over 120 s to 6.6 s. Flood has a class of its own below old SOS, so age no longer buries an honest one.

A liar can also call an SOS old, which sends it the paced way: `backdate` had an SOS p99 of 10.7 s in a town, against 3.0 s before backlog had credits.
The origin's clock is signed, so an SOS whose clock is within 2 s of the live traffic's is taken as fresh whatever its age. That gave 5.6 and 7.7 s on two seeds.
Within 5 s gave 4.3 and 5.0 s, but made returning boats' last calls fresh too, and SOS p99 on `bluetooth-boats` went from 2.4 to 4.5 s up to 3.9 to 5.2 s.

## Left as it is

A driver need not report drained bytes in lumps smaller than 2 ms of its *stated* rate. When that is wrong by a factor of 14, the node cannot keep a slow
radio's queue short, and SOS p99 on `bluetooth` was 12.7 s, with every promise kept. At a factor of 5 it is 3.8 to 6.5 s, where the target is 5.
