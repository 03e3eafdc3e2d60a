# Room on a slow line, thin lines, and idle ones

[Paths](paths.md) put SOS first on a slow line. Status was still saved that could not cross: at 100 kbit/s, 30% was missing and none refused. An idle line carried 40 MB a day, no link came up at 2 kbit/s, and a public node gave its history to anyone.

Real figures are of two LANs of 8 in network namespaces, joined by a shaped line whose queue holds 1 s or two frames. A tenth of messages are SOS. The machine was overloaded two to ten times over. Simulated ones are of the tests in `node/narrows_test.go`, on seeds 1 to 3.

## Room

A narrow path reports to [admission](credit.md) if the tree stays on it: at once for a bridge, and otherwise after 4 s. "Only bridges" was rejected, since two slow lines side by side are no bridges, and the tree uses one.

| step | result |
| --- | --- |
| Four fifths of the rate, less 180 bytes a second, counted in messages | 10 and 20 kbit/s keep reach. At 100 the spread p99 is 31 to 42 s. |
| Survey a named or far peer as soon as it is linked | 7 to 8 s. A line of 40 kbit/s or more has a short round trip when idle, so it had been measured only after seconds of overload. |
| A break of 2 s in a full line of 10 kbit/s, on 8 seeds | 25 to 63 s. Pulls timed out, and each search listed them again. |
| Count messages that were asked for in the queue, and leave 30% to catch-up | 6 to 31 s |
| Leave half | 5 to 10 s |

**Real TCP at 10 kbit/s** then lost its link in 6 runs of 11, whenever the driver had not taken the path for thin. Status was late after each. Packet traces showed four causes.

- TCP takes the first burst's queue for a loss, and its limit of 1 s on a repeat kept that going. The limit is now 8 s on a full line.
- Its timeout of 12 s ran through a whole recovery, while the other end was heard. A longer one only on a long queue left 1 run of 8 failing, since the queue drains behind a lost packet. It now also holds during recovery.
- Once the window was full, each record went in a frame of its own, and so did a search's.
- Surveys counted bytes that had already arrived, and found up to 18 kbit/s.

A survey at 10 kbit/s now finds 0.7 to 1.5 of the true rate. The queue corrects one that is too high. One that is too low leaves no queue, so a busy path is surveyed again, and no result is taken for less than the path has just carried.

**One Bluetooth phone between two Wi-Fi groups** has no narrow path: its radio is slow, and the mesh did not wait for such a radio. It now reports half of its rate over its tree links. That first broke reach in 4 runs of 12 under load, since its gauge read 32 to 700 KB/s for 12.5. Its neighbours' trains fill it just as it times itself. With the rate from surveys all 18 runs keep reach, and save 6 to 10 messages a second. A slow *root* passed for such a relay in 4 draws of 24, and had everybody's status refused. It now hands the role over. Surveys can still find 1.4 times its rate. The queue is then at its neighbours, and 1 seed of 30 broke reach. It now counts how late messages come as its own queue, and none does.

**`radio/multi`** could not simply name its parts. A phone with only Bluetooth links would have had all of them "elsewhere", and lost every rule for a slow radio. So the main medium is the first that has a link. With real nodes on a modelled Bluetooth, a quarter of 60 runs saved under half as much as the rest in their first 40 s: an edge's survey had met the phone's own, and found a fifth of the rate. A second survey 10 s later cut that to a tenth of runs, and was not kept. The next comes after a minute.

### What a liar can do

The promise wins over a stranger's claim. So one leaf that delays its answers can hold the whole mesh's status to about 250 bytes a second. Any slower, and its link is thin and holds back nothing. It could already reach the floor of 200 by a false word of room. An honest leaf on a line of 10 kbit/s does much the same, and the cure is to mark that line as thin. A liar can also make its own link thin, which costs only those behind it, and tell of nodes beyond thin lines that do not exist. Stations then send their signs of life as SOS.

The strangers `narrow` and `thin` read each link at 1,000 and 400 bytes a second. In `village`, seed 1, with 1,254 status offered, every promise was kept:

| strangers | status refused | SOS p99 |
| --- | --- | --- |
| one `narrow` | 1,043 | 0.6 s |
| six | 337 | 0.4 s |
| one `thin` | 0 | 0.3 s |
| six | 326 | 0.3 s |

Why six narrow ones do less than one, and six thin ones anything, was not traced.

## Thin paths

A thin link carries the kind SOS, and nothing else. The mesh cannot read bodies, and a search needs both ends to agree on a range of keys, which the kind is. A gateway also passes signs of life and check-ins in the room that is left. Stations send the first as SOS while the mesh has a thin line.

**Check-ins** are found by a follower of history at each end, which has their keys announced 16 at a time, while the link is idle. The neighbour pulls those that it lacks. The follower's cursor moves on only when a later probe has been answered, so a break loses none. To push them would save the keys, but would send each back, and all of history again after a line is marked. No search covers them, so a site that is wiped, or crashes just as one comes, gets it only by a wider way.

- An ask about status gets an empty answer, also through a full relay. To leave it unanswered would pair the later answers with the wrong asks.
- I expected SOS that had waited for the line to look like a full mesh beyond it, and started their ages again. With waits of 20 s that changed nothing, on radios of 50 and of 2 Mbit/s, so it is gone.
- One survey of a contended radio found an eighth of its rate. So a path is thin only with a least round trip of 100 ms, or on a second survey.

## Dials at 2 kbit/s

The line was in congestion collapse. A beacon a second is 35% of it. Each dial repeats its SYN every second, which with the answers and resets is most of the rest, and both ends dialled.

| tried | result |
| --- | --- |
| After a slow connect, time four beacons on that connection | No link in 90 s. It adds 700 bytes and a second connection. |
| Also few beacons during a dial, and no limit on TCP's back-off until it has connected | One link in three runs of 60 s |
| **Time a pair of UDP beacons before any dial,** and let the end that has named the other dial first | 7 to 11 s in 5 runs of 5 |

Without UDP it is as slow as before. The radio tells the node that such a link is on a medium of 4 kbit/s, so it starts gently.

## Idle lines

At 400 kbit/s and a round trip of 1 s, in IP bytes a second both ways: 2,800 before paths, 470 with them, and 58 now, which is 5 MB a day. A line that rests has a heartbeat every 8 s, no pulses, no beacons, a search every 5 minutes, and no trains. The parts were not measured one by one. By count, heartbeats were 320 bytes a second and beacons 148.

## The meeting node

It checks the key of the LAN radio's handshake, so a stranger gets no link and the mesh needs no change. The mesh's own proof comes too late, after the first search. A radio's address has only 64 bits, which a patient attacker can match, so the list has 128. That key changed at each boot, to tell clones of a machine apart. `--meet` therefore uses a stored one, with the folder's place beside it. A certificate from a lasting key to the boot's key would need no flag, but a new exchange, and beacons could not be filtered.

## Where it stands

At `8e28cae4` or just before, on the overloaded machine. Real loads lasted 90 s, and that at 100 kbit/s 240 s. No saved message was late or missing.

| real line, messages a second | runs | slowest status |
| --- | --- | --- |
| 100 kbit/s, 200 | 1 | 6 s, with half refused |
| 20 kbit/s, 20 | 2 | 9 s |
| 10 kbit/s, 20 | 9 | 6 to 12 s, with about two thirds refused |
| 100 kbit/s and a late fast line, 200 | 5 | 1 s |
| 500 kbit/s between two switches, 200 | 5 | 1 to 13 s |

All of those passed again at `433711f5`. At `b6749eb7`, beside a dozen simulations on the same six cores, three did not. The line of 100 kbit/s carried 38, with all status refused in the second half. One of the five between switches refused 12 to 18%. And the idle line carried 948 bytes a second, perhaps trains that had waited for the CPU. No message was late. With fewer simulations, the same build carried 77 kbit/s in 5 shorter runs of 5, and 58 idle bytes in 3 of 3.

A drill of two groups of ten, joined by a phone of 0.1 Mbit/s and offered 20 messages a second, kept every promise. It saved 475 of 1,800, with a spread p99 of 8.1 s.

`sparse-lines` has targets of 6 s for its spread p50, and 20 s for its SOS p99. Most new seeds missed the first, because of [broken bridges](slow-breaks.md#a-broken-bridge). These are seeds 1 to 3 and 6603 to 6635. Every run kept every promise, and refused nothing.

| commit | spread p50 | runs over 6 s | SOS p99 | runs over 20 s |
| --- | --- | --- | --- | --- |
| `a5c5da7a` | 6.9 s, 4.9 to 9.6 | 23 of 36 | 19 s, 14 to 27 | 12 |
| `433711f5` | 5.3 s, 4.6 to 7.4 | 8 of 36 | 14 s, 8.9 to 23 | 2 |

So a median of three seeds still misses the p50 about one time in eight.

The towns and valleys were not compared before and after this work.
