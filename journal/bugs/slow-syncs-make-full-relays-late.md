# Keys that a full relay had no room to note were hidden from everybody

**Found by** the outside check's act `forgetful`, with each sync 100 ms longer. A node beyond two full relays said that it was current while it lacked about 800 of the boat's messages. [Slow syncs had broken reach before](starved-catch-up-is-late.md).

**Cause.** A relay has two ways to speak for a message that it does without. It notes the key, which a search then shows, or it says that the key's time is hidden, and its neighbours look beyond it.
But `Store.Miss` drops keys while its memory is over its share or its seals are behind, and only forgotten time was said to be hidden. A dropped key was in neither.
In the record, the town had all status up to one date at once, and the rest in steps over 30 s. The drops themselves were not logged.

Each search also found the dropped keys again, and the relay fetched another helping of them, ever older. That drew back the date from which it wants messages, so it went on catching up.

The simulator's disk notes every key, so none of 24 runs there showed it.

**Fix.** After each `Miss` the node checks what the store has noted. Its hidden time reaches up to the newest key that was dropped, and below that it treats a find as one that it has missed. That ends two minutes after the last drop, once every link has been searched again.

| on a busy machine, one run each | seed 1 | seed 2 | seed 3 |
| --- | --- | --- | --- |
| before, at `4d57abdf` | `current` broke 203 times | `reach` broke 22 times, and `current` and `candid` | not run |
| with the hidden time alone | all kept | `current`: both relays were still catching up at the end | not run |
| and finds treated as missed | all kept | all kept | all kept |

**Method.** Give `go run ./test -act forgetful -binary` a script that runs the program under `strace -D -f --seccomp-bpf -e trace=fsync,fdatasync -e inject=fsync,fdatasync:delay_enter=100000`. A run takes 12 minutes.

**A wrong guess.** That a node which is already current should heed a neighbour that says that it is fetching. The relays themselves were current for part of that time.

**Not mended.** In so long a run, a relay's own messages take over half of its 300 KB. In the first run of seed 2, one then refused others' messages for over two minutes, and one status of its own. It had room again at the end, and rightly said so, but `candid` takes such a refusal to last. Neither was seen in the last three runs.

**Test.** `TestRelayHidesTheKeysThatItsDiskHasNotNoted`, which fails without either half.
