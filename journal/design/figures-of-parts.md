# Figures for single parts, as the manual of `7c5e9c0` gave them

They were measured at that commit or before it, and most did not name theirs. Take them as a record, and run the command for a present figure.

## The desk's index

`go run ./bench/calls -calls N FOLDER` makes calls of about 110 bytes of text from 40,000 phones, and a reply for about every third.
These times are over HTTP, from `floodlight node` on its one thread, with its files in the system's cache. They are from one run on a busy 32-core AMD EPYC VM.
`go test ./internal/dispatch/index -run - -bench Desk -folder FOLDER` times the index by itself.

| what | 200,000 calls | 1,480,000 calls, in 2 million messages |
| --- | --- | --- |
| from a start to the whole list, also after a kill | 0.2 s | 0.8 s |
| a screen of the page, median of five: latest | 24 ms | 220 ms |
| nearest | 43 ms | 320 ms |
| a search | 75 ms | 500 ms |
| page 5,001 | 120 ms | 500 ms |
| [the desk's screen](../../docs/county/desk.md) with `-crews 100`, median of nine, and with a search | 88 ms, 144 ms | |
| a poll of the feed with no news | 1 ms | 1 ms |
| `export` of every call as GeoJSON, and the command's memory | 8 to 12 s, 54 MB | 49 s, 260 MB |
| the node's memory, beside the mapped index | 10 MB | 12 MB |
| the index on disk | 80 MB | 580 MB |
| with no index yet: the first calls, every notice, and the whole list | 0.4 s, 1.2 s, 12 s | 0.3 s, 11 s, 92 s |
| the node's memory at the end of that | 190 MB | 470 MB |

## Stations

Fifty stations put under 0.9% of 0.1 Mbit/s on each link that carries them, also with a new order each minute (`go test -tags full ./rescue -run Fifty -v`). That is 24,000 short messages a day, or 2,400 in calm, which a [full disk](../../docs/engineer/storage.md#a-full-disk) gives up as it does statuses. It keeps a station's first word, so a silent one stays listed, though it may then overstate the silence.

## A shelter

Beside 500 open pages, a newcomer's SOS takes 4 ms with its handshake,
and up to 1.3 s while one phone floods the node with sends, polls or connections (`go test -tags full ./cmd/floodlight -run - -bench Shelter -benchtime 1x`, on a busy AMD EPYC VM).
When 500 residents behind one router open the page within 2 s, with 300 notices in force, the slowest SOS takes 0.1 to 2.2 s (`-bench Router`, on loopback there).

## The LAN radio

Once its links have been unchanged for 15 s, the radio scans and beacons every 4 s. Links outlive a paused program. An idle node with four links woke 0.35 to 0.45 times a second, over 40 s on Linux's loopback.
Two neighbours of an earlier release raise that to 4 to 13. No battery's life has been measured.

`go run ./bench/shaped`, as root, times real nodes that are not told the network's rate. These are five runs of `-for 20s`, on a busy 32-core AMD EPYC:

| network | offered a second | p99 to the last node |
| --- | --- | --- |
| Six nodes in a chain, on links of 0.1 Mbit/s | 10 calls | 2.1 to 4.6 s |
| 30 nodes behind one queue of 2 Mbit/s | 2 calls, and 50 status, of which about 30% are saved | calls 10 to 15 s; status 26 to 32 s, counting its wait to be saved |

In three runs at `40ded53d`, the chain took 2.8 to 3.0 s. In the crowd, calls took 8.3 to 10.8 s, and status 27 to 33 s, with 28 to 38% saved.

## Bluetooth along a road, simulated

| A still road, with a phone every 12 m and an SOS every 2 s | 6 km | 12 km | 15 km | 18 km |
| --- | --- | --- | --- | --- |
| Spread p99, in one or two runs | 9 s | 24 s | 28 to 30 s | 33 s: too late |

## Compact bodies

A call with 50 bytes of words takes about 61 bytes, an update 114, and an answer 52, or 75 if it names an update.

## The store

What a 2 GB phone holds at 200 messages a second, a fifth of them SOS, with bodies of 410 bytes on average.
This is one run of `go run ./bench/days -dir DIR` on tmpfs, on a 32-core AMD EPYC VM under heavy load.

| after | 6 hours | 24 hours | 72 hours |
| --- | --- | --- | --- |
| messages held | 2.8 million | 2.6 million | 1.6 million |
| every message of the last | 3.3 hours | 1.6 hours | 0.9 hours |
| every SOS of the last | all | 11.7 hours | 6.7 hours |
| of older SOS; status, by lot | | 0.5%; 0.07% | 0.7%; 0.08% |
| given up and remembered | 1.6 million | 15 million | 50 million |
| keys forgotten | none | none | none |
| heap, with the benchmark's 1 MB | 3.1 MB | 4.8 MB | 8.5 MB |

The folder then opens in 0.2 s. A full store of 250 MB takes 13 to 18 µs of CPU a message in its third hour, where `b099ad5` took 45 to 53.
With no limit, both take 10 to 12 µs. Those are at least three runs each on a quiet machine.

## localmesh2

Along 30 km, the list of hops is nine tenths of its airtime, and the busiest radio fills at about 45 messages a second. Even at 10 a second, dropped links leave only 43% of messages reaching every phone.
These are from `go run ./bench/localmesh 30:10 30:50`, in virtual time and without interference. [The journal](localmesh2.md) has all the runs, and where the model differs from the app.

## A node's cost beside `b099ad5`

These and the tables below were in the manual of `01c544bf`. The first is of `138770b6`, whose aim was 0.75 of that release's CPU, and the second of `8014eb75`.

| figure | now | `b099ad5` |
| --- | --- | --- |
| CPU a delivery in the strip, which is 90 hops long | 143 to 152 µs | 151 to 164 µs |
| in the valley, where nearly every phone gets batches | 126 to 132 µs | 123 to 130 µs |
| the largest node's resident memory, in the strip | 27.9 to 28.0 MB | 25.0 to 25.4 MB |

| figure | now | `b099ad5` | command |
| --- | --- | --- | --- |
| CPU a relayed message at 200 a second, hand-over included | 114 to 252 µs | 98 to 193 µs | `load` |
| sends a second over HTTP, from 64 clients | 6,300 to 7,000 | 2,900 to 3,200 | `sends` |
| from one client | 910 to 1,180 | 1,590 to 1,740 | `sends` |
| peak resident memory, with a 20 MB disk that is giving up space | 27.9 to 30.4 MB on a busy machine, and 29.8 to 31.9 with cgo | not measured | `-for 68s -rate 800 -bounded -max-bytes 20000000 load` |

## Drills on one machine

| scenario | commit | nodes a core | spread p99 | beside it |
| --- | --- | --- | --- | --- |
| `--phones 120 --rate 20`, seeds 1 to 3 | `72a3c62e` | 30 | 0.40, 0.42 and 0.31 s; SOS 0.32, 0.31 and 0.27 s | `e548390`: SOS 0.46, 0.35 and 0.32 s |
| `--phones 360 --length 7`, 90 hops long | `138770b6` | 22.5 | 1.51, 1.54 and 1.55 s | simulator: 1.45 s |
| the same, while the host took back up to 17% | `1c09fd5e` | 22.5 | 1.59, 1.79 and 2.12 s | simulator: 1.50 s |

## Seven runs of 40,000 real processes

**40,000 real processes broke reach in three of seven runs, and kept every promise in the latest two.** The scenario is `tidewater`, on 256 VMs of 8 cores. They differed in speed by a factor of two, and their network used the same cores. At the peak of the first two runs, two machines lost power and their unsynced writes, three were cut off for 19 s, and one stood still for 8 s. In the others, one lost power for 8 or 9 s.

| | `e20764b`, seed 9101 | `c059b7e`, seed 9101 | `d15e774e`, seed 20271 | `ab5a61ca`, seed 20272 | `d0f0ca9b`, seed 20273 | `0ad68800`, seed 20274 | `de33cfd5`, seed 20275 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| promises | all kept | all kept | **reach broken** | **reach and never lost broken** | **reach broken** | all kept | all kept |
| spread p50; p99 | 9.9; 20.0 s | 4.7; 12.3 s | p99 never: 89 of 6,963 messages had not got round | 13.1 s; never: 399 of 5,540 | 11.9; 41.9 s | 7.8; 12.6 s | 5.3; 10.5 s |
| SOS spread p99 | 14.8 s | 10.1 s | 24.1 s | 18.9 s | 15.6 s | 12.5 s | 9.9 s |
| heal p99 | 46 s | 48 s | 61 s | 42 s | 54 s | 40 s | 33 s |
| status refused | none | none | none | 17% | 13% | 2.5% | none |
| machines that did not keep up | 7 | 8 | not recorded | 70 | 55 | 17 | 11 |

In each of the first five, one to three overloaded machines made most of the tail. In the fifth, one whose host took back half of it was the only way to a fifth of the phones. The last two had kinder hosts. The journal has where the time went in [those two](slow-relays-at-full-size.md), [the fifth](full-size-gathering.md), [the fourth](full-size-throttled.md), [the third](where-the-time-goes.md), and [the first two](large-run.md). The second had a rule of admission that has since been taken out.
