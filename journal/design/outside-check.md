# The outside check

The problem: every test so far was written by whoever wrote the code, against the same idea of what is
promised. I listed the promises from the README and `docs/`, and wrote the check, before opening any source file.

## Choices

- **Proxies, not namespaces.** Namespaces need root, and a check that skips is no check. The lan manual says
  that a beacon's source is where to dial, so a proxy with one TCP and UDP port at each end keeps the two nodes
  from ever learning each other's real ports. A cut holds bytes and closes, and does not reset.
- **Whole histories, not only the end state.** Neighbours give back whatever a crash loses, so a check of the
  final state would pass a node with no disk at all. Each start is followed by a full reading, and some crashes
  happen with the node cut off.
- **The short form does not wait 60 s for reach.** It ends when every client has everything, and waits up to
  90 s if not. So it is quick when the system is right, and no more lenient when it is wrong.
- **Violations are seeded into real records**, not made-up ones, which could drift from what the rig writes.

## What it found

1. **A silent loss in the inbox** (short form, seed 5; one run in the first 7 with that fault). An application lost an
   answer 13 ms before a backup. The folder was wiped, the application resumed and got a new receipt, and the
   backup was restored. The restored disk counted those 8 messages as handed over, and could not place the receipt
   that would have shown the gap, so they were neither handed over nor reported. I weighed reporting all of history
   as a gap after every resume, which is nearly always a false alarm and makes the application read it all.
   I chose to start again from the beginning, less what the application says it has. That already happened for a
   new application, so the fix removed code: receipts no longer carry a lineage.
2. **A gap that could not be acknowledged** (short form, seed 14). A pause made a long poll time out, and the answer
   reported a lost batch under the same receipt as before, so the next answer reported it again. An application
   that polls a quiet mesh would have heard of it for ever. It now gets a new receipt.
3. **`messages` in the status counts a retry on a restored disk twice**: 1,277, with 1,271 in history. My first rig
   waited 90 s for the two to agree. Telling them apart would need a new count in the checkpoint, so I documented it.

4. **An SOS waited 12 s behind statuses** (`burst`, at `3966206`). Statuses that waited for room held all 256 HTTP
   connections, even after their clients had hung up, and some were answered only after 30 s. `full-mesh` could not
   see it: each of its senders waits for one answer before the next send, and the verdict timed nothing.
5. **SIGTERM left waiting statuses unanswered** (the same run). The server closed their connections before the node failed them.

`burst` starts its sends 5 ms apart. All at once, they would reach the cap on connections even at a sound node, which may
then close an idle one just as a client uses it. The documents promise no order among sends that overlap, so none is checked.

Two failures were not the system's. A short run found 368 messages that nobody had sent. A node left over from another
experiment, whose mesh had made exactly 368, named as its peer a loopback port that had been free.
In the other, a paused node died of SIGHUP 45 s into a long run, at the moment when the shell
that had started the check in the background exited. A stopped `sleep` died in the same way. Run it in the
foreground, or under `setsid`.

Not found, in any run: a saved message lost, a repeat from the inbox, a late message, a second link, or a refused SOS.
On the full 1 Mbit/s chain, an SOS took at most 3.4 s over three hops and a status 19.7 s (long form, seed 2).

## The second round: bounded disks, fairness, copies and the feed

I listed the promises again from the README, `docs/` and the OpenAPI description. Two had no page yet, so I read them in
the source first: what a full disk keeps (the `retention` package), and the route that shows "passed". That gave eight new
verdicts and four new acts.

### The old check had gone soft in three places

| what | how I knew | the replacement |
| --- | --- | --- |
| `full-mesh` refused nothing in 90 s. | `exercised` failed. Each sender waited for its answer, so the fair rate paced it. | The senders offer the same 3 Mbit/s without waiting. The long form then has about 11,000 refusals. |
| In `burst` nothing waited. | `exercised` failed. `--mbit` is now only a first guess, and the links were loopback. | The wires are held to that rate. |
| A cut could be got round. | A call was "passed" at a node that was cut off, and a link was 0.4 s old there. The radio's hello now carries the caller's port, so nodes dialled each other directly. | The proxy rewrites the port. Dialling from 127.0.0.2 would need no knowledge of the hello, but macOS lacks that address. |

No old verdict had noticed the third. A check that is blind in this way passes, so each act now names what it must have seen.

### What it found in the system

1. **The owner's SOS got 507** on a wiped 1 MB node that was catching up on 20,000 messages, with 10 KB of its own (`long-flood`, seed 101).
   Keys and index pages are written without asking for room, and passed the owner's ceiling before the first thinning ended. The owner now has leeway.
2. **It got 507 again, and for good**, after a resume that listed 17,156 ids on the same node. A list too long for its share was accepted if it fitted at all,
   and exclusions cannot be thinned. Such a list is now refused, as the manual said.
3. **A live status took 31 s** to enter a full node's history, in a quiet mesh, 3 times in 11,271. It arrived while the node was short of room. I did not see it again
   after the store began to take back what it had refused as soon as it had room.
4. **The feed hid a cancellation.** A call's body had been given up, its cancellation arrived, and the follower got neither that nor `missed`. So a dispatcher would keep
   the call open. My first fix said `missed` for any reply without its call on a node that lacked history, and the check caught that on a node with room.
5. **"Passed" was forgotten at a restart**: always once the node's own messages filled its disk, and for an SOS that had overtaken a queued status. It is now stored as a mark is, for each kind.
   A crash within a moment can still undo it. That errs toward "not yet", and is now in the manual and the verdict.
6. **A missing thinned file counted as its whole span**, so a restored 1 MB folder reported 1.33 MB, and thinned more than it needed to.
7. The log said "refusing" and "has room again" up to ten times a second, with no send refused.
8. **A full relay gave up its newest SOS before 85 older ones**, in 15 of 16 runs of a flood of 600 SOS on 1 MB. The older ones had waited in memory for room, so they were
   written after it, and all were dated in the same second. Now a segment that came wholly late goes first in a tie, and 16 of 16 runs keep it. Queueing live
   messages behind those in memory would keep the order too, but would hold up a live SOS behind backlog.
9. **An SOS stayed "not passed" for over 10 s** after its only neighbour, which had it, was killed before confirming (`full-mesh`, on two cores). Word then waited for a whole catch-up
   over a full link. I first excused that in the verdict, which was wrong: the caller is the one who is left waiting. Such an SOS now goes out again on the next link.
10. **Backlog crossed an idle 1 Mbit/s link at 4 messages a second, and missed the deadline** (`full-mesh`, 8 copies on two cores: 4 broke reach, and the next 16 kept it).
    I guessed a rate measured low, and then a stale share of fresh traffic. A log of each credit showed a tick 2 ms late, which counts as a shortage of CPU, and that
    held backlog to 3% of the radio whatever its rate. Four signatures a second cost nothing, so this was no starvation. The rule now fades out below 10 Mbit/s. In 8 more copies the
    last message came within about 1 s of the last send, where it had taken up to 51 s.
11. **The same "not passed" came back once** in a short run on two cores, and not in 22 tries after that. Reading found a way: a search on the new link names the SOS, which cancels
    its place in the queue. A test shows that, and it is mended. I have no record of the failing run, so I cannot prove that this was its cause.
12. **An SOS took 5.4 and 5.9 s** behind 300 clients that asked for history and never read it (`crowd`, seeds 203 and 204, at `d4cd100`). The other acts were quick at that moment, so it was no
    stall of the machine. Megabytes were being encoded into each socket, by 256 goroutines on one thread. Sockets now take 128 KiB, and readers encode one at a time. The slowest
    SOS of a run, with old and new side by side on a busy machine: 0.6 to 3.7 s against 0.9 to 1.9 s for the buffer alone (3 runs each), and 1.2 to 4.3 s against 0.6 to 2.4 s
    for both (7 each). A page of 2 MB still takes 20 ms.

One limit stays. After a wipe, an application with more ids than a quarter of the disk holds cannot resume with them all.

### My own wrong verdicts

- **Status before SOS** took four tries. Shares over all history are wrong for a newcomer, which fetches SOS from further back than status. Shares by age are wrong, since
  a segment is thinned whole. Neighbours in history are wrong after a restore, since the survivors of one lot are halved, and SOS is quartered. What holds is: of pairs that were
  seen side by side before any lot, the one that is left is more often the SOS. Swapping the kinds in a real record fails it.
- A page that takes 0.6 s to read can show a message that the stream, just behind it, rightly finds given up. Under a limit, the stream is compared at the end, by its counts.
- I wanted "passed" within 10 s of a neighbour having the call, even if its origin had restarted before word came. The origin then knows only that it is unconfirmed, so the verdict waits for the neighbour's catch-up.
- A copy of a full folder, taken while it runs, lacks files. The manual says so, so the verdict wants the damage reported, and a new fault copies a stopped node.

### After the last fix

At `2156040` the long form kept every promise on seeds 203 and 204, which had failed before it, and on the new seeds 205 and 206. The short form passed on two cores.
So did all 13 scripts that had each shown one fault of `04a729d`, in one run each.

## Why the short form failed now and then

I ran it as CI does, two or three at once on 2, 8 and 12 cores of a machine with a load of 15 to 60. Four of the first 70 runs failed, each for a cause of its own.

| what failed | whose fault | cause |
| --- | --- | --- |
| `feed`, in `storm` | the system's | A restored node had the message before a follower's cursor again, in the same second and 300 bytes further on. The cursor fitted, and 23 calls were never given. Its mark now covers the place. |
| A seeded violation, of "passed" across a restart | the check's | The verdict had always excused it. Another rule caught it by chance, if a neighbour had streamed the call in time. |
| `exercised`, in `slow` | the check's | Starved senders took 33 s, and the slow link kept up with them. |
| `exercised`, in `long-flood` | the check's | The relay's viewer lagged, so the verdict knew of 417 of the 902 messages that the last node lacked. |

Both acts now pour until they have made their point. No limit changed.

**A count was too loose an excuse.** The verdict let a node end as `catching_up` if it awaited no more than faults had destroyed, and they destroy a few in most runs.
A node that I made to count one too many for good passed `boat` and `forgetful`. Which destroyed message a node awaits cannot be seen from outside, so the rig tries it:
it keeps the folders that it takes away, and lets them join after the end. That node now fails both acts, and a sound one that awaits over 500 destroyed messages becomes current.

## The acts and the verdict in detail, at `e0e69ee6`

### The acts

Nodes use the lan radio on loopback, with discovery off. Each pair that is in range is joined by a proxy,
which can be cut without either end being told. Every node has a viewer on its history stream, a status
watcher, a follower of its feed, which keeps its cursor through every fault, a reader of its page, and an application on its inbox, which loses one answer in twenty. A node's
whole history is read after every start. Half of the batches and pages come packed. The acts run side by side, and in two waves on fewer than 8 cores.

| act | mesh | what happens |
| --- | --- | --- |
| `storm` | 7 nodes in a row, 3 hops deep, at 60 sends a second. Long: 12 nodes, 6 hops, 200 a second. Every other node has a cap of 3 links. | Two faults at a time (long: three), each kind in turn: SIGKILL or SIGTERM during a burst of sends, a pause, a partition, a restore from a copy taken while running, a wipe, the loss of every file that the node can make again, and a changed byte in one file or in every copy of one message. A crash and a restore also happen with the node cut off, and a restore also undoes a wipe or a change of application. Then every node is killed at once. The long form holds two islands and a dead node for 75 s, and does the faults again. |
| `full-mesh` | A chain of 4, on links held to 1 Mbit/s | Two nodes offer 3 Mbit/s of status without waiting for answers, with SOS among it, and a third sends twice a second, until 50 sends are refused (long: and for 75 s more). Then a relay is killed. |
| `burst` | A chain of 4, on links held to 0.5 Mbit/s | One node gets 400 statuses in 2 s, some of them twice under one key, in each of four rounds. While they wait, it gets SIGTERM; the clients hang up, and it gets SOS; it gets SOS; it gets SIGKILL. |
| `slow` | A pair | The link drops to 160 kbit/s behind 4,000 SOS (long: 12,000). The far node is killed, and catches up over the same link. |
| `crowd` | A pair | SOS are sent while 300 clients stall: before a request, in its header, in its body, or before reading the answer. |
| `full-disk` | A chain of 3, whose relay has `--max-bytes 2MB` | The relay is filled with its own status and then SOS, is killed, and is at last given room. |
| `long-flood` | A chain: a leaf of 1 MB, the origin, a relay of 2 MB, and a node with room | About 13 MB go through (long: 25 MB or more, with 15,000 small messages). Clients and the last node stay away for longer than anything is kept, and that node returns while the origin is cut off. The small nodes are killed, slowed to a tenth, restored and damaged while they thin (long: every fault of `storm` too). At last the node with room meets the origin. |
| `boat` | A chain on links of 4 Mbit/s: a boat, two relays of 1 MB, and a town of two | The boat brings 5 MB, while the relays are killed, paused, cut off and restored (long: every fault of `storm` too). While the boat is away the relays are then killed and the town is wiped, and the boat returns on a link of 1.3 Mbit/s. |
| `forgetful` | The same, with relays of 300 KB | The same, with 8,000 small messages (long: 16,000), which is more than the relays can remember. |
| `county` | A chain: a desk, a spare desk that is also a shelter, a town, and two phones of 1 MB. All trust both desks as one office. | Both desks and a stranger send and withdraw notices on the same topics, under a flood of several times the phones' room. Residents, a runaway, a crew and the desk try what they may and may not over HTTPS. The desks and one phone are killed, paused, cut off and restored (long: and damaged), and the other phone joins last. The desk ends an exercise while cut off from news and new calls, and the spare undoes that with the desk off. Each is killed as it does so, and the town is wiped twice. |
| `copies` | A node between two copies of its folder | One copy only listens. The other has sent while cut off. Then all send. |

### The promises

| name | what a client is promised | what the verdict requires |
| --- | --- | --- |
| `saved` | A message whose id was returned is never lost, through crashes and restarts. A folder can be copied while it runs. Damage costs only the record that it touches. A full node never gives up its own. | Each reading of history has all that this disk had saved or shown before. A restored disk has all from before its copy began. A changed byte may cost one message. Under a limit only its own are required, and a copy taken while it ran may lack some if it reports damage. |
| `reach` | A message reaches its origin's radio component within 30 s, once that has been stable for 30 s. A node that was away, restored, wiped, damaged or full catches up. One side's `--peer` is enough. | Every node of a component has each message that any of them holds, by that deadline. An older message is not due at a node that has a limit now, nor anywhere if only such nodes have it and it is not their own. At the end, every node with room has every message of which a copy survived. |
| `once` | The inbox hands a message over at most once, across restarts, and across restores, wipes and damage if the application resumes. | No id that the application has comes again. Nor does one whose answer it lost, while the folder is left alone. |
| `links` | No pair holds two links, no node exceeds its cap, and a dead link ends. `alone` means no link. | Every status obeys. After 30 s without a fault, every link is to a node that can be heard. |
| `full` | A full mesh refuses only status, with `Retry-After`. A disk refuses only when its own messages fill it, and status before SOS. | No SOS gets `mesh_full`, and every 429 has the header. No SOS gets 507 until one has been saved after a status was refused. Nothing gets 507 while the node's own messages take under half of its limit. |
| `fair` | A runaway is refused before others, and a lasting overload is refused quickly. | An origin that offers under a tenth of another's bytes is refused neither sooner nor more often. From 30 s after an origin's first 429, nine in ten come within 5 s. |
| `prompt` | A status is answered within 30 s. An SOS never waits behind one, or behind stalled clients. | Unless the node was paused, every status ends within 30 s, and every SOS within 5 s, which allows for a busy disk. |
| `refused` | A send that gets 400, 413, 429, 503 or 507 has saved nothing. A waiting status is taken back if its client hangs up. | No reader ever sees a refused send. None first sees a send over 5 s after its client hung up. |
| `intact` | Readers get the kind, the body and the origin that were sent, and nothing that was not sent. | Each id means one sent message everywhere, for text and binary bodies of up to 2,048 bytes. |
| `retry` | The same key, kind and body is one message with one id, while it waits, and across restarts and restores. The same key on another body is another message. | A key and body have at most one id for each identity. Sends without a key have one each. |
| `gaps` | The inbox leaves out nothing silently: a lost batch is reported as `skipped`, and is in history. | An application that follows the manual, a new one too, ends with every message. A gap appears only after a lost answer, or on a changed folder. |
| `receipts` | `unknown_receipt` means that the disk was restored, wiped or damaged, or that the application is new. | It never appears otherwise. |
| `cursors` | History keeps its order, cursors stay good across restarts, and a stream that resumes misses nothing. | The stream and every paged reading agree, cursor for cursor, with no id twice, so nothing that was given up is fetched again. |
| `late` | `late` marks what came by catch-up. | A wiped node marks every message that is 30 s older than its disk. No node marks its own sends. |
| `current` | A node says `catching_up` from its start until it has reconciled, and whenever it is behind, a full relay's losses included. | It says so while it has met nobody, and while it has fewer messages than every neighbour had at its start. From 10 s after the last fault, it says so if it has fewer than a neighbour had when they linked or 30 s ago, or 1,000 fewer than 10 s ago. A neighbour with a limit counts for those beyond it, through any number of such, and one of under 500 KB does not count what it has itself forgotten. In the end it stops saying so, unless a node has had a limit and all that it awaits is `unavailable`, in no greater number than faults have destroyed. The folders that faults took then join the mesh, and it must stop. |
| `missing` | `missing` is about how many messages are still to come. | It is at least a quarter of a lack of 500 or more from before the link, and at most 1,000 over twice all that was sent. |
| `bounded` | A folder stays within `--max-bytes`, and gives up status before SOS. | Its files add up to no more whenever its process ends or is paused, and so does every `disk_bytes`. Where it has kept only one of an SOS and a status that arrived together, that is more often the SOS. |
| `told` | Whoever falls behind what is kept is told how many it has missed. | The `given_up` counts of the inbox, the stream and each reading of history cover all that they left out. A node without a limit gives none. |
| `passed` | "Passed" means that another node has the message, and outlives a restart. | Every own SOS is watched after each start. It is false for one sent while cut off, true 10 s after a neighbour showed it, and never goes back. A neighbour with a limit must have kept it that long, unless a node with no limit has it too. |
| `feed` | A follower of `/v1/calls` gets every call and its changes, across restarts, or is told `missed`. A cursor from another history gets `restarted`. | It ends with just the calls of history, each cancelled if history says so. `restarted` appears only after the folder or its trusted keys were changed, and with `missed`. Otherwise those appear only under a limit. Damage may leave it a call or a cancel that the node has lost. |
| `notices` | Keys of one name are one office, whose latest word on a topic stands. A full phone keeps notices, and brings them to a full newcomer. | Every list has the office's latest word that the node has ever shown in history, and nothing that others said. In a level mesh every node has the latest that any has. A withdrawn notice may leave the list. |
| `ending` | The end of an exercise closes the calls of its preview, and none that the desk had not seen. A repeat does the rest. Any desk can undo it. | No call from after the preview is ever closed. In a level mesh, each that the desk had shown is closed, unless it has had news, and after the undo none is. |
| `roles` | On a shelter's address each role has its own powers and no more. A resident can end her own call, and a runaway does not crowd her out. | Every answer is as the table of roles says, with the tokens that were read at the start. Only the runaway gets `too_fast`. |
| `candid` | `disk_refusing` says that sends are refused for want of room. A crash is not damage. | Every status after a 507 says so, and no node without a limit says that it is full or has given up any. `damaged` is 0 unless the folder was damaged or restored. |
| `identity` | The signing key belongs to the folder, and so does the radio address, at one path on one machine until that reboots. | They last through every fault but a wipe, and return with a restore. A wiped node has an identity that nobody had. |
| `copies` | Copies of a folder link. One that has sent nothing takes a new identity when it hears the other, and otherwise both warn. | A copy has an address of its own, and changes its identity within 1 s of showing the other's new message. Nodes that end with one identity say `shared_key`, and a folder without a copy never does. |
| `private` | The folder's files, and so both private keys, are readable by their owner alone. | No file has any permission for others, whenever a process ends. |
| `answers` | A running node answers, with the documented codes. It starts after any of these faults, and on SIGTERM answers the sends that are under way and exits with 0. | Any other answer, silence or exit is a breach, but for readers' connections closed during `crowd`. A send is under way 1 s after it began. |
| `exercised` | (The check's own.) | The act ran to its end and made its point: sends really waited or were refused, clients fell behind, a copy took a new identity. |

A message whose only copies were on disks that were wiped, restored or damaged is gone, and no promise covers it.
The verdict counts those. "Current" means level with its neighbours, which may be cut off from the rest.

The test spoils its real records in over 100 ways, at least one for each promise, and
requires the verdict to notice each.

### The result at `1d115c3`

These are three runs of the long form on `1d115c3`, on a 32-core AMD EPYC VM that was busy with other work. Each took about 5 minutes, and the first two ran side by side.

| seed | broken | `storm`: messages; kills | `full-mesh`: saved; refused | `long-flood`: messages; kills | `forgetful`: messages; kills |
| --- | --- | --- | --- | --- | --- |
| 601 | none | 37,994; 91 | 1,996; 13,611 | 27,026; 40 | 16,991; 36 |
| 701 | none | 37,678; 91 | 1,953; 13,764 | 28,313; 40 | 17,100; 36 |
| 702 | none | 37,713; 91 | 2,040; 14,102 | 22,615; 40 | 17,150; 36 |

Seed 601 broke `current` and `missing` before [a mend to the search beyond full relays](errands.md#one-tour-is-not-enough). That breach depended on timing, which a seed does not fix, so a test of `internal/mesh/node` forces it.
No node ended these runs awaiting a lost message, so none of them tried the rule that the lost folders must end such a wait.

The short form's narrowest margin is in `crowd`. Of the 5 s that an SOS has there, it has taken up to 2.2 s on eight busy cores, and 4.0 s on two.

### What it leaves to other tests

| promise | why not here | where |
| --- | --- | --- |
| Saved means synced, so a power cut loses nothing; failed syncs | SIGKILL keeps the page cache. | [The store's tests](../../docs/engineer/storage.md#checks), and [the simulator](../../docs/engineer/simulator.md) |
| Speed, airtime, and 40,000 phones | A dozen nodes on loopback say nothing about them. | [The simulator](../../docs/engineer/simulator.md) and [drills](../../docs/engineer/drill.md) |
| Two links that last less than the 200 ms between two statuses | A client cannot see them. | [The scenarios' judge](../../docs/engineer/scenarios.md), which sees every link |
| The fair rate itself, and `mesh_full` | They depend on a backlog that a client cannot see. | The tests of `internal/mesh/node` |
| A disk that has failed, or that other programs fill; the lot's share; `kept_since`; pipes through a crowd | The check sets only `--max-bytes`, on chains of a few nodes, for minutes. | [The store's tests](../../docs/engineer/storage.md#checks), and those of `internal/mesh/node` |
| `catching_up` on a node that has a limit | It fetches only what it can keep, so no count is owed. Its neighbours' claims are judged. | The tests of `internal/mesh/node` |
| Catch-up within 30 s at a node that has a limit | The verdict cannot tell what it may decline, and wants only live messages and notices there. | The tests of `internal/mesh/node` |
| [A slow phone](../../docs/promises.md#a-slow-radio) gets SOS first, and holds the others to no less than a fiftieth | No act has one slow radio among many fast ones. | The tests of `internal/mesh/node` |
| "Passed" outlives a restart at a desk or a shelter | The check does not watch notices and guests' calls. | The same verdict, at the other nodes |
| Damage to the log's headers, the key or the memory's files | The changed byte is always among the messages. | [The store's tests](../../docs/engineer/storage.md#checks) |
| `Floodlight-Run` tells a client of a restart | The clients do not send it. | The tests of `client` |
| A crash during a hand-over skips at most 256 messages | The verdict does not bound the size of a gap. | The tests of `internal/mesh/inbox`, for the size of a batch |
| Forged messages, and hostile neighbours | The clients speak only HTTP. | [The simulator's misbehaving phones](../../docs/engineer/threats.md) |
| Discovery, and Bluetooth | The check must send nothing to a real network. | [The lan radio's tests](../../CONTRIBUTING.md) |
| The node's own token, certificates, foreign origins, malformed requests, a resume's memory | Faults do not bear on them. | The tests of `internal/web/api` |
| The command line, the page's screen, the export, CAP alerts, the lapse of claims, the feed's filters, and the Go and mobile libraries | They are clients of the same node. | Their own tests |
| Folders and frames of v0.1.0; a second node on one folder | It runs one binary, and one process on each folder. | The fixtures of `internal/store` and `internal/mesh/wire`, and the library's tests |
| Wrong clocks | A real node has no setting for its clock. | [Drills](../../docs/engineer/drill.md#what-is-real) |
