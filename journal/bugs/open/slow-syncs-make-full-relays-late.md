# Slow syncs make full relays late

**Status.** Open: wrong

**For users.** Where small, full relays have slow disks, old messages can cross them late. A node beyond them can say that it is up to date meanwhile, on and off for half a minute. Give relays room, and a sound disk.

**Tests.** None, since only real nodes show it, in 12 minutes a run. Give `go run ./test -act forgetful -binary` a script that runs the program under `strace -D -f --seccomp-bpf -e trace=fsync,fdatasync -e inject=fsync,fdatasync:delay_enter=100000`.

**Notes.** [It first broke reach](../starved-catch-up-is-late.md) at `b099ad5`. These runs are of `4d57abdf`, on three cores of a busy machine.

| each sync | seed | verdict |
| --- | --- | --- |
| as it is | 1 | Every promise was kept. |
| 100 ms longer | 1 | `current` broke 203 times. The node beyond the relays said that it was current while about 800 of the boat's messages came in the relays' own slow fetches. |
| 100 ms longer | 2 | `reach` broke 22 times, and both relays were still catching up at the end. `candid` broke too: a relay had refused a send for want of room, and its status did not say so. |

The delay makes the act about seven times as long, so the relays' own messages take far more of their 300 KB. That may be the cause on seed 2. Neither run was traced. On seed 1 the suspect is `ReviewCurrency`: a node that is already current does not heed a neighbour that says that it is fetching.
The simulator does not show it. The same row was level within 13 s and never current too soon in 24 runs, with syncs of 8, 200 and 500 ms, with and without a crash of both relays.
