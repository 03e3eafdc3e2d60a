# The first trials on the deadline

These were run at `7fbccfa`, once each, before the redesign in [deadlines.md](deadlines.md) and [signal.md](signal.md). The
switches in capitals are in the commit "Keep the first trials on the deadline and on speed". `make.py` and `thin.py` are
the reference generators: thinning keeps a valley's first kilometres and cuts its towns down to some 30 or 40 neighbours.

**Random worlds.** Of 69 misses, none was physically forced. Beside the 45 above, 12 were at hubs that take turns, and 12 were surges admitted before word came back. Small examples: `unequal` 5200123 and 5200154, `told` 5200242, `overload` 5200564 and 5200236. On 1,442 other worlds:

| design | misses | refused where the load fits |
| --- | --- | --- |
| as it is | 91 | 0.6% |
| believe the delay from 1.5% of a radio | 23 | 2.0% |
| and oldest first | 26 | 1.8% |
| believe it, and gate on 1.5 times it | 12 | 2.5% |
| an end-to-end window in place of the gate | 26 | 1.9% |
| window and gate | 7 | 3.2%, and `surge` saves only 85% of small senders' status |

**Valleys.** These are 14 km, thinned, with about 12,000 sends: `make.py NAME DIR --seed 11` (12, 13), then `scenarios/thin.py DIR 14000 40`. One takes 4 to 8 minutes on 8 cores.

| design | `tidewater-mixed`: late | refused | `tidewater-heavy`: refused |
| --- | --- | --- | --- |
| as it is | 780, 356, 403 | 0, 0, 2 | 0, 0 |
| `SEARCH` | 1,053, 44, 300 | 0, 0, 0 | |
| `NOPOLICE` | 558, 673, 128 | 0, 0, 5 | |
| `EDF` | 1,078, 211, 38 | 0, 0, 0 | |
| `STRICT` | 330, 101, 71 | 0, 0, 0 | |
| `CREDIT` | 250, 1, 298 | 0, 0, 0 | |
| those three together | 0, 268, 10 | 0, 0, 11 | |
| `LEAST` (for heavy, with other switches too) | 0, 0, 0 | 1,007, 1,440, 1,632 | 1,524, 1,454 |
| `BELIEVE`, `NOPOLICE` | 102, 0, 0 | 410, 1,081, 1,003 | 0, 0 |
| and those three | 0, 0, 1,299 | 1,021, 658, 7 | |
| `BELIEVE`, `NOPOLICE`, `KNEE` | 0, 0, 0 | 1,242, 2,373, 2,446 | 0, 0 |
| `NOPOLICE`, `ALARM=12` | 50, 0, 78 | 171, 230, 289 | |
| **and `STRICT`, `EDF`** | **0, 0, 0** | **250, 34, 456** | |

- The journal's two suspects for `tidewater-mixed` are not its cause. `SEARCH` is above, and `PROMOTE` gave 800 and 464 against 260 and 114 on 30 km.
- In the paths traced, the cause is a 2.5 Mbit/s phone that is the only way to a few others. Its radio is full from the boats' return on. Better order helps and is not enough, so origins have to slow down.
- Cutting a phone's credit with no regard to the backlog's own deadline breaks that instead.

**A thinned valley is too kind to a signal that is the worst of all phones.** At full size, on `tidewater-heavy` 7310, all with `NOPOLICE` and all keeping every promise:

| design | refused | spread p99 |
| --- | --- | --- |
| nothing more | 0 | 13.6 s |
| `BELIEVE` | 515 | 19.1 s |
| `BELIEVE`, `KNEE` | 3,874 | 19.7 s |
| `ALARM=8`, `STRICT`, `EDF` | 1,824 | 23.8 s |
| **`ALARM=12`, `STRICT`, `EDF`** | **45** | 16.3 s |
