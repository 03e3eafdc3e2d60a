# On a starved machine, a backlog crosses two forgetful relays late

**Found by** the outside check, in a run of CI beside much other work: a load of over 100 on 32 cores, with sends that took up to 3.6 s. In the act `forgetful`, the town had the boat's 8,000 messages 66 s after the last fault, where 60 are allowed. None was lost.

**A wrong guess.** The boat had logged that its disk was not answering, so a model delayed every sync of the running nodes with `strace`, saw the same breach, and took that for the cause. But the tracing alone does most of that:

| one run each, at a load of about 100 | seconds until the mesh is level |
| --- | --- |
| not traced: `a28b1ab`, and `dbd3fb0` | 22, 15 |
| every system call traced, with no delay | 60, 66 |
| the same, and each sync 0.1 s longer | 72 |
| the same, and 0.3 s longer: `a28b1ab`, and `dbd3fb0` twice | 82; 73, 87 |
| only syncs traced, and each 0.1 s longer, at a load of about 200 | 101 |

The traced run of `a28b1ab` also showed one SOS as not passed for too long.

## Cause: the catch-up is bound by CPU

From the last fault until the mesh is level, the five nodes and the check need about 10 CPU-seconds. The longer it takes, the more they
need, up to 19, as clients poll and chatter goes on by the clock. So the act is late whenever it gets under about a quarter of a core.

**Method.** Copies of the act shared one core: `taskset -c 28 outside -binary FILE -act forgetful`. Each process's CPU time and the states
of its threads were read from `/proc` four times a second. A scratch build also logged bans, the radio's measured rate and the rests
between questions. The machine had other work (a load of 35 to 200 on 32 cores), and core 31 was often twice as slow as the rest.
The check stops waiting soon after 90 s.

| `b099ad5` | seconds until level | CPU-seconds in that time |
| --- | --- | --- |
| one act on a core | 12, 13; on core 31, 18 | 9, 11; 15 |
| three on a core | 42, 42, 43 | 13, 14, 14 |
| five on a core: all broke `reach` | 68, 76, 77, 81, over 90 | 14, 15, 16, 16, 19 |

With five, each time is five times the CPU: the core was never idle. Of the 15.6 CPU-seconds behind the 77 s, the boat took 1.6, the relays
2.8 and 3.4, the town's two nodes 2.6 and 2.4, and the check 2.8. Under `strace -f` the phase took 29 and 41, a third of it in the tracer.

| other suspect | what those five runs showed |
| --- | --- |
| A relay bans the town for a minute | No ban at all. That was a bug of the new store alone, fixed before it was used. |
| Waiting for syncs | No node waited only for its disk in over 2% of samples. The second relay was running or ready to in over 90%. |
| Rests after questions in vain | A wrong guess. The starved town did take its 4 Mbit/s path for 0.7 to 1.5, and rested on some link for 80% of the time, by up to 50 s. But with the rate fixed at 50 Mbit/s the rests were gone, and none of the three runs that were read was level in 90 s. |

## The new store made it worse (fixed)

A relay looks a key up by asking what is below it, through sets that each leave out a forgotten span and so ask about its ends too.
A run answered by adding up a page's rows, and the ends pushed the key's page out of its cache: 9,230 reads of 9 pages for 4,000 keys.
Now a page keeps a running sum every 16 rows, and a run its last 8 answers (`internal/store/ledger/sums.go`). The two were not timed apart.

| seconds until level | before | after |
| --- | --- | --- |
| one act on a core | 19, 20, 25 | 9 to 14 in nine runs; 31 in one whose disk stalled |
| the same, on core 31 | 79, 79, over 90: all broke `reach` | 22, 44 |
| three on a core | over 90, over 90 | 46, 54, 55 |
| share of all CPU in `Run.below` | 25%, 31% | 2%, 2% |

With three on a core it is still about a fifth slower than `b099ad5`. The check's polls of the page's board take 13 to 17% of all CPU.

## Still open

- **The lateness itself** is listed as [a limit](../limits.md). No test shows it every time: work takes no virtual time. A try with a town whose radio was slow at first
  did not mislead its gauge, and was level in 4 s. To see it, run five acts on one core. A relay of 300 KB could pass a backlog on
  without storing any of it; that was not built.
- **Sixteen nodes on one core** (`starved_backlog`) once took 57 s of their 60 on a busy machine. On an idle one they took 32 to 38 s in three runs, and 30 to 32 at `8177236a`.
- **Slow syncs are another fault.** In one run of `b099ad5` with each sync 0.1 s longer and CPU to spare, the town had its 8,000 after 16 s.
  But the relays were still catching up after 80 s, and `reach` broke 31 times; the five breaches that were read were at the relays. That run was not traced, but [a cause has been found since](slow-syncs-make-full-relays-late.md).
- `told` broke in one run of 15 after that change. That was [another bug](given-up-at-end-of-history.md), which is fixed.
