# A quick test command, and a shorter CI

## The problem

At `b099ad5`, `go test ./...` took about 2,750 CPU-seconds, and skipped whatever lacked Chromium, QEMU, a JDK or root. CI took 2,287 s, one check after another.
Each package was timed with `go test -exec`, and each test of the ten dearest alone.

## What was done

| change | gain by itself |
| --- | --- |
| Browsers, virtual machines, drills, sweeps and known bugs go behind the tag `full`, where a missing tool fails | about 2,750 to 760 CPU-seconds, by the sum of the tests moved |
| The simulator's library no longer checks or indexes blank signatures | `mesh/node` from about 265 to 154 CPU-seconds, and from 828 to 230 s under the race detector |
| CI runs the valleys at the lowest priority, beside the race detector, the 32-bit tests, the package and the mechanisms | those four had mostly left the cores idle |

Each figure is one run on a busy machine. At `09e29fd`, `taskset -c 8-11 go test -count=1 ./...` took 157 s there, with its builds cached.

**A wrong guess:** that the node's tests were slow by simulating so much. A profile put a fifth of their time in one compare-and-swap.
Test messages have blank signatures, the table was hashed by signature, and so 20,000 of them probed one run of slots. Another fifth went on checking those signatures.

## Rejected

| option | why |
| --- | --- |
| A constant that the tag sets, and a skip in each slow test | It moves no code, but the plain command would again skip quietly. |
| Running the valleys beside the full tests too | Those hold real nodes to deadlines, and had failed on starved machines. It would save about four minutes. |
| Running only the tagged tests after the plain ones | The stage waits for one long simulation anyway, so the repeats cost little. |
