# Judging every phone, and deciding which worlds are fair

All times are from a 32-core AMD EPYC VM that was busy with other work (load average 30 to 48).

## The problem

The record logs one phone in a hundred at full size, but the verdict has to cover all 40,000: a straggler
behind a sole link is exactly the phone that a sample misses. That is nearly 500 million hand-overs, reported
from all cores, inside a simulator that gets 20 GB in all. The files must not depend on threads.

## What to keep for a hand-over

These were compared on paper; only the third was built.

| option | memory at 484 million | why not |
| --- | --- | --- |
| A row for each (time, id, digest) | 13.6 GB | Most of the budget. |
| A bit for each, and each message's latest time, judged as the run goes | 60 MB | Which phones count for a message depends on the 30 s after it, and in a drill on faults that are known only afterwards. The latest time is also one word that every core writes. |
| A 4-byte time in a table for each phone | 1.9 GB | Chosen. |
| The same with 2 bytes | 1 GB | 2 ms steps in a two-minute run and 55 ms in an hour, so figures would differ from the files. |

The first idea was to index the table by the send's row. It does not work: a message can be handed over
before its origin has been answered, or with the origin never answered, and 1-byte bodies do not tell sends
apart. So an id gets a column when it is first seen, in a table that is read without locks. Column order then
depends on threads, so nothing is written or judged in that order. Repeats and altered bodies go to a short list
beside the table. Bodies are compared with the first one seen instead of being hashed, which is a pointer
comparison in the simulator.

### A wrong guess: the lock

The first benchmark at full size had not finished recording after 55 s. I suspected false sharing between
neighbouring phones' locks. The profile of a tenth of the size said otherwise: 148 s of *system* time for 200 MB,
on the line that tests whether a cell is still zero. Reading a fresh page maps the kernel's shared page of
zeros, and the write that follows has to replace it on every core. Clearing the table once, straight after
`make`, makes the first touch a write. (The locks were padded in the same change, which cannot explain system time.)

| 4,000 phones, 49 million hand-overs | recording | system time |
| --- | --- | --- |
| read first | 7.4 s | 148 s |
| write first | 0.46 s | 0.9 s |

At full size, recording then took 2.9 s, judging and writing 4.3 s, and the process 2.5 GB.

### Parts of a record

For drills on many machines the recorder could first save and merge parts of itself (commit c036a68). The
drill did not want it: an application has to sync each receipt together with its batch, so each machine keeps
an append-only journal anyway, and replays that into one recorder. The parts were removed.

## Steady components, once a second

The rules need the components of two windows for every second, and a search for each sampled floor: about 600
passes over millions of edges. Instead of a graph for each window there is one, whose edges carry the whole seconds
between which their pair stays in range. Those come from solving a quadratic for each leg of the two paths.
Candidates need to be looked for only every 40 s, because no window is shorter. I had planned to contract the edges
that never change with union-find as well. The plain searches turned out to cost 34 core-seconds at full size, so I
left it.

Checking every phone against every message each second would be some 15 billion comparisons. Each phone
is instead walked through the seconds with a list of the due messages that it lacks, which is nearly empty in a sound run.

## Is the judge right?

The scenario format comes with an independent referee, which works from the files. The two were compared on:

- 120 simulated random worlds, 9 of them with a broken promise: the same counts, and every figure within 0.0001.
- 150 made-up records full of late, lost, repeated and held messages. These showed one difference: the referee
  also wants the bytes sent to cover the bytes handed over. With that added, all 150 agree.

A third of each set was logged at every third or fourth phone, where the judge may only find more. The one
deliberate difference is that the referee's `reach` is our `reach` plus `never_lost`, so that each promise has a verdict.

## Which random worlds are fair

The starting rule was that three copies of the history pass through a radio in 30 s, and that three times the
floor is under 15 s. It says nothing of caps. A hub with four slots and thirty sole neighbours passes it, yet one
round of dials there takes 18 s, and a message may wait for one round on its way in and another on its way out.
It also allows a burst that needs the whole 30 s at a fork, with no time left to travel.

Counting the pieces that each cut phone leaves would cover that hub, but not two relays that share their outposts,
where no phone is a cut. So the rule draws up an actual plan, a spanning tree with turns, and adds up its worst path,
the bursts' queue and a run of failed dials. Its constants were fixed before the protocol had run on any random
world. One choice was made with an eye on a reference scenario: charging a link's timeout *and* an unlucky dial on top of
the worst path would have called `rooftops` infeasible (about 30.4 s by hand), which an earlier model had shown to be
passable. The rule charges the unlucky dial alone there, and bounds the timeout separately.

Rejecting whole worlds would make hard shapes rare, so the shape is drawn once and only the details are drawn again.
Of seeds 0 to 999, 818 have a link with no common neighbour in their plan, 568 a busy radio (over 10 s of history or of
queue), 217 phones that must take turns, and 933 at least one of these. Eight have no steady pair at all. A world has 35
phones, 367 sends and 58 faults on average, and takes 3 ms to make.

The first sweep, of seeds 1 to 600 at commit 855845d, failed 28, all on reach. 26 of those have a cap under four. The
generator and the rule were left as they were.

The rule's weak point is that its plan sees the whole world. With caps of two it may ask for a path through every phone of
a crowd, or for two phones that both take turns to meet on time.

## Reading files

Running the reader over some 300 re-saved variants of small files found no crash. It refused bare carriage returns and
decimal commas, which spreadsheets really write, and both are now read. It read `1.200` in a file with semicolons as 1.2,
and was caught only because a contact then ended before it began. Now such a number is refused unless another one in the file
shows that its mark is a decimal one.

The TOML library's memory grows with the square of a key's depth: an 8 KB file took 236 MB, and the limit was then 64 KB.
Fuzzing had not found that; trying it by hand did. The file is now limited to 16 KiB and 500 dots and braces.

## More airtime than the radio has

Seed 5200627 of `unequal` broke the `record` rule: phone 0 had used 1,145,755 bytes, and its radio of 81 kbit/s has 1,109,075 in
109 s. A trace of its budget showed that no airtime was ever given out twice. The phone was idle for 1.7 s of the run, and at the
end had 5.3 s booked ahead. The radio counted a frame's bytes when it booked them, so the record held 5.3 s that never happened.

| option | why not |
| --- | --- |
| Allow each phone its queues' worth on top | Up to 16 KiB a link and direction is a sixth of this radio's run, and would hide a real fault of that size. |
| Keep each booking until its time has passed | A queue for each phone, in the simulator's hottest path. |
| Count only the bytes whose turn comes before the end of the run | Chosen. It is one comparison, the rule stays exact, and no frame's time changes. |

## Details of scenarios, at `e0e69ee6`

### Files from spreadsheets

These all read as a clean file does: a byte order mark, UTF-16, any line ending, semicolons, tabs or bars
between columns, quotes, spaces, capitals, blank rows, and up to 19 lines of titles above the header. A
decimal comma works wherever the separator is not a comma.

Anything else stops with the file, the line and the cause:

```
valley/moves.csv, line 3: x_m must be a plain number, such as 1234.5, not "1,200"
valley/Sends.xlsx: save this as CSV, under exactly the name sends.csv
```

So do degrees in `x_m`, and a table under nearly its name, such as `move.csv`. What may be meant but is often a slip is
noted at the top of the verdict, and by `scenario check`: an unknown or misplaced key, an unknown column or table, sends after
the end of the run, and a `contacts.csv` that leaves out phones which have positions. `scenario check` also says how many
metres the phones span, which shows places that were given in kilometres.

Marks between thousands are refused. So is `1.200` in a file with semicolons or tabs, unless another number
there, such as `0.5`, shows that the mark is a decimal one.

### Cost of the record

A table of over a million rows is written as `NAME.csv.gz`, and a folder never has both forms. A hand-over then takes about
8 bytes instead of 64. The valley of `scenario new DIR --phones 2000` has 24 million, and its record is 184 MB. Judging and
writing it take 8 to 13 s (from the last line of progress to the exit of `sim`, in three runs on a busy 32-core AMD EPYC VM).

The recorder keeps four bytes for each phone and send. For the Tidewater flood's 484 million hand-overs it takes
2.5 GB in all, and judging and writing the record take 6.6 to 8.8 s
(`go test ./internal/lab/record -run '^$' -bench Tidewater -benchtime 1x -cpu 8` at `b099ad5` or earlier, three runs on a 32-core AMD EPYC VM that was
busy with other work).

### Valleys

Without `--preset`, `floodlight scenario new` lays towns along a winding river, with a road on each bank. Crews and some residents
walk about. Boats have their radios off, go on sending, and all return in one instant, 65 s before the end. The
peak runs from 30 s until 35 s before the end, and a fifth of it is SOS.

`floodlight scenario new --help` lists the flags for its size, load and faults. `--radio` is `wifi`,
[`phone-bluetooth`](../../docs/county/bluetooth.md#what-it-carries), or an ideal `bluetooth` of 1.4 Mbit/s and 30 ms a hop.

### Random worlds

A seed picks one of 13 shapes: chains, rings, trees, grids, thin scatters, hubs and shared relays that must take
turns, crowds or camps with one bridge, drifting rafts, ferries, wanderers, and graphs that change midway. It adds
caps from 1 to 7, an odd radio (down to 128-byte frames and 20-byte beacons), bursts of traffic, and faults of
every kind, aimed at bridges and at the middle of a send. Three worlds in five have their radio slowed to within a
factor of about two of the slowest that the rule below allows.

```sh
floodlight scenario sweep --from 1 --to 2000      # names each failing seed, with its first violation
floodlight scenario random --seed 17 world        # the same world, as files
floodlight sim world --out run                    # the same run, with its record
```

`--family` picks among these, for `sweep` also several or `all`. Each has worlds of its own for every seed.

| family | what it adds |
| --- | --- |
| `plain` | Nothing. It is the default. |
| `overload` | A lasting load: for 30 s or more, 1.5 to 6 times the status that a branching tree carries, from everyone or from a few runaways, with SOS beside it. |
| `unequal` | Some radios, at times a bridge's, are up to eight times slower than the rest. No node is told. |
| `told` | Nodes are told a rate that is 2 to 10 times too high or too low. |
| `buffers` | Hidden buffers of 16 to 256 KiB. |
| `stalls` | Stalls of 0.1 to 2 s, for up to an eighth of the time. |
| `rotation` | Addresses change every 10 to 120 s. |
| `adverts` | A beacon changes at most every 1 to 6 s, and filters are applied in software. |
| `mixed` | Two to four of those. |

Half of the `unequal`, `told`, `buffers` and `stalls` worlds also have a lasting load, of 0.3 to 3 times what a tree
carries. A sweep gives the rate of misses apart for worlds in which every phone has four or more slots, as real ones
do, and for the rest. `--min-links 4` runs only the former, and `--keep DIR` writes each failed world there.

No protocol can keep the deadline in every world, so the generator keeps only those that pass
[a rule](feasible-worlds.md), which looks at the world and never at a run. A world that passes is one that
physics allows, and may still be very hard.
