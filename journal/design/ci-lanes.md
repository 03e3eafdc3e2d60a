# CI in lanes

## The problem

At `d15e774e`, CI took 2,077 s on 32 cores. It had four stages, and each waited for the slowest check of the one before. The two valleys take 7 core-hours, or 13 minutes of all cores, and started last.
They ran for every commit, though only 50 of 389 had touched what the simulator imports. All tests with the tag `full` took 6,200 CPU-seconds together, of which the sweeps and the pages had about 1,300 each.

## What was done

| change | why it weakens nothing |
| --- | --- |
| Eight lanes start at once, with no barriers | Checks that start many real nodes share a lane. |
| Work with no deadline runs under Linux's idle policy | It gives up its core at once to anything else, so real nodes are not starved. |
| The valleys are a test in a package that imports only the simulator | The go command keys a cached pass on the test program, which with `-trimpath` is the same in any clone. It reads the same files that `floodlight scenario new` writes. |
| `full` runs only the packages that its tag changes | `go test ./...` has run the rest. |
| The upgrade starts from two releases | The last needs no conversion of its folder, so only the one before has nodes killed in the middle of one. |
| The page's tests with subtests run beside the others | Each had held up its whole package. |

The changes were not timed one by one.

## Rejected

| option | why |
| --- | --- |
| Reusing the verdicts of all simulations | It was built. But the store's model has real goroutines and random keys, and the race detector depends on timing, so a reused pass is one lucky run. |
| A key of our own over the sources | It would be a second list of inputs to keep true. A hash of the whole program changes with every commit. |
| Fixed cores for real nodes | They would stand idle for half of the run. |
| `nice` 19 for the simulations | A drill's nodes run at `nice` 10, and would share their cores with some hundreds of threads. |
| Running only the tagged tests within a package | It would save under 700 CPU-seconds, and a tag also changes how many seeds some tests take. |

**A wrong guess:** that priorities would protect a run from other work on its machine. Linux shares cores among login sessions first. Beside ten times more work than cores, the first run of these lanes broke deadlines in the outside check and the upgrade, and its simulations timed out.

## The valleys' new draw

Side by side, on 16 cores each and beside other work, they took 869 and 1,195 s, and 50 GB. [A stream for each part](tests-of-luck.md) dealt them new draws.
Spread p99 went from 6.8 to 10.1 s in `tidewater-heavy`, and from 19 to 13.7 s in `tidewater-mixed`, against `461b095`. Other seeds of the first have given [10.6 and 12.7 s](backlog.md), so one run cannot tell a draw from a slower mesh.

## Known bugs under the race detector

The race detector makes a simulation about ten times dearer, and a known bug searches up to 1,200 draws for its symptom. In one run on a busy machine, `sweep` and `node` had taken 62 and 40 CPU-minutes there, and neither had ended.
Under `-short` such a test now runs its first draw, with its checks of safety. The search is left to the run without the detector, which must still find the symptom. One test of spam, whose single draw took over nine minutes, does not run under `-short` at all.

## Where the CPU goes

Each check now gives its CPU time. This is one run at `de33cfd5`, beside other work, so its times on the clock say little.

| check | CPU-seconds |
| --- | --- |
| `race`, of which the store's tests take over 1,700 | 8,000 |
| `races_simulated`, of which `mesh/node` takes over 2,900 | 6,800 |
| `simulations` | 4,700 |
| `full` | 3,800 |
| `tests`; `narrow` | 1,900; 1,400 |
| the other eight together | 3,800 |
| **all but the valleys** | **30,400, or 16 minutes of 32 cores** |
| the valleys | 25,400 |

On a quiet machine the same checks took 24,500 CPU-seconds, and 1,053 s on the clock. Half of that is the race detector. The valleys get almost nothing until it has ended.
With them the least is about 26 minutes. **The aim of 30 has not been shown:** the run beside other work took 49, and none has had a quiet machine.
To leave the mesh's own tests out of that would save the most, since a node has no goroutines. It was not done, because they can still show state that nodes share by mistake.

**The simulator's heap** had grown to about 550 KB a phone, and only 230 were on huge pages. All of it is now advised so. On 6,000 phones, from none to all, that took 168 CPU-seconds for 197, in one pair of runs side by side.
The rest of its profile is flat, at about 30 µs a hand-over. The largest part, at 7%, is the first touch of a link's queue in `sendqueue.pick`.
