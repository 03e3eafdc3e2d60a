# On a starved machine, a backlog crosses two forgetful relays late (open)

**Found by** the outside check, in a run of CI beside much other work: a load of over 100 on 32 cores, with sends that took up to 3.6 s. In the act `forgetful`, the town had the boat's 8,000 messages 66 s after the last fault, where 60 are allowed. None was lost.

**A wrong guess.** The boat had logged that its disk was not answering, so a model delayed every sync of the running nodes with `strace`, saw the same breach, and took that for the cause. But the tracing alone does most of that:

| one run each, at a load of about 100 | seconds until the mesh is level |
| --- | --- |
| not traced: `a28b1ab`, and `dbd3fb0` | 22, 15 |
| every system call traced, with no delay | 60, 66 |
| the same, and each sync 0.1 s longer | 72 |
| the same, and 0.3 s longer: `a28b1ab`, and `dbd3fb0` twice | 82; 73, 87 |
| only syncs traced, and each 0.1 s longer, at a load of about 200 | 101 |

**Cause.** Not isolated. A starved CPU and slow syncs each add to it, and `a28b1ab` is as slow. The traced run of that release also showed one SOS as not passed for too long.

**Test.** None shows it every time. To see it, run `go run ./test -act forgetful` under `strace -f`.

**Left to try.** Nothing was built. A relay of 300 KB could pass a backlog on without storing any of it.
