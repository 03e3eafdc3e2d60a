# The outside check of the new store, and of an upgrade

A model that had written none of the product did this check, so every finding here is model-labelled.

[The outside check](outside-check.md) had never begun on a released folder, and it excused three things that the manual now promises.

## The promises

These are from the README, the manual and the changelog. The first five are the main promises.

| name in the verdict | a client is promised |
| --- | --- |
| `saved` | A message whose id was returned survives crashes and an upgrade, and is in any later copy of its origin's folder, even of a running one. A changed byte costs at most one message. |
| `reach` | It reaches every connected node within 30 s, once they have been stable for 30 s. That includes nodes of two releases, a node behind full ones, and a full node that has missed no more than it can keep. |
| `once` | The inbox never repeats a message, even after an upgrade, a restore, a wipe or damage. |
| `links` | No pair has two links, no node exceeds its cap, and a dead link ends. |
| `full` | An overloaded mesh refuses only status, with `Retry-After`. A disk refuses only when the node's own messages fill it, and status first. |
| `fair` | A heavy sender is refused before a light one, and lasting refusals are quick. |
| `prompt` | A status is answered within 30 s, and an SOS within 5 s. |
| `refused` | A send that gets any error but 500 has saved nothing. A waiting status is taken back if its client hangs up. |
| `intact` | Readers get the kind, body and origin that were sent, and nothing else. |
| `retry` | The same key, kind and body is one message, across restarts, restores and an upgrade. |
| `gaps` | A lost batch is reported as `skipped`, is in history, and has at most 256 messages. |
| `receipts` | A receipt outlasts crashes and an upgrade. It is unknown only after a restore, a wipe or damage. |
| `cursors` | History keeps its order and its cursors through restarts and an upgrade, and a resumed stream misses nothing. |
| `late` | `late` marks what came by catch-up. |
| `current`, `missing` | A node says `catching_up` from its start until it is level, and whenever it is behind, and says roughly by how many. |
| `bounded` | A folder stays within `--max-bytes`, also while it is converted, and gives up status before SOS. |
| `told` | A reader that falls behind what is kept is told how many it has missed. |
| `passed` | "Passed" means that another node has the message, and outlasts a restart or an upgrade. |
| `feed` | A follower of the calls gets every call and change, or is told `missed`. Its cursor outlasts an upgrade, and a call from before one can be cancelled after it. |
| `notices` | An office's latest notice on a topic stands, on full nodes too, whichever release sent it. |
| `ending` | Ending an exercise closes only the calls of its preview. Any desk can undo it. |
| `roles` | Each role has its own powers and no more. Tokens, and a resident's hold on her call, outlast an upgrade. |
| `candid` | A crash is not reported as damage, and a node with room gives up nothing. |
| `identity`, `copies` | A node keeps its key through every fault but a wipe. A copy that has sent nothing takes a new one, and otherwise both warn. |
| `private` | Only their owner can read the folder's files. |
| `answers` | A node starts after any of these faults, and answers with the documented codes. The earlier release starts on a backup that the new program made of its folder. |

Not judged here: power cuts, scale and radios, wrong clocks, hostile nodes, stations and assignments, TAK, the screens, and the Android app.

## Method

Three checks, by different authors, ran on one binary.

1. **The repository's long form,** with the new act `upgrade`. Eight nodes begin on the earlier release, with two desks, a shelter, and two full relays that are the only way between the halves.
   They take about 60 sends a second throughout, on top of 10 MB of history. Each is upgraded in turn while another is killed, paused and cut off, and the half-upgraded mesh is held still for 75 s, so that the deadline binds.
   A node is killed five times as it converts, each time after a drawn number of changes to its folder. Some convert while cut off, some have the old folder put back, and some return to the earlier release first. Then each meets a crash, a restore, lost files and a changed byte.
2. **A second recorder and judge,** in Python and outside the repository. It gives each node a network namespace and shaped links, and excuses nothing. It also checks the inbox on a connection that has left HTTP, `kept_since`, `backup` and `restore`, and calls against a model.
3. **150 scripts** from earlier testers, one for each reported bug. Thirteen name files or commands that have changed, and have adapted set-ups. I compared each with its original: twelve have the same test of the result, and one has a stricter one.

## Three excuses that have gone

| the verdict excused | it now wants |
| --- | --- |
| any loss from a running copy of a full node, if it reported damage | all its own messages. A copy of a stopped node may not even report damage. |
| a gap of any size | no more than the lost answers had, at 256 for one that never came |
| all catch-up at a node with a limit | the newest messages by the deadline, up to a quarter of its room. The long `long-flood` has a new last part for that. The node's claim to be current is judged too, until it has lacked more than that, or been tampered with. |

The last cannot go whole: a status does not count the messages that a full node has declined.

## Results

These are one run of each at `49029354`, on a busy machine of 32 cores.

| check | sends saved | result |
| --- | --- | --- |
| the long form with `-seed 1001`, and `-from` a binary of `b099ad5` | 133,889 | Ten acts of twelve kept every promise, `upgrade` among them. **`boat` and `forgetful` each broke `feed` once.** |
| `upgrade` from `7c5e9c0` | 18,079 | Every promise kept. |
| the second judge: no limits, limits, and an upgrade from each release | 20,141 | No flag with no limits. The others' flags are all about full nodes, and are below. |
| the scripts | | 150 of 150 |

### A full node could reopen a cancelled call

[It has since been mended](words-with-their-calls.md). A full node gave up a caller's cancel and kept her call. After a restart, its feed gave the call again as `open`, with no `missed`.
In both acts the call had come by catch-up. The store gives up whole files, and a catch-up arrives backwards, so the cancel's file can be the first to go.

To see it, make 150 calls at one node, and cancel them within the second. Let a node of 300 KB catch up, follow its feed, and restart it after each further 100 SOS.

| release | came again as open, of 150 |
| --- | --- |
| `b099ad5` | 0, 0, 0 |
| `7c5e9c0` | 25, 25, 32 |
| `49029354` | 25, 27, 32 |

Each of those was marked `partial`, which the manual says may hide an end. But a dispatcher who knew better is told that the call is open, so the verdict has not been eased.
Two earlier long runs and eight short ones did not meet it.

### Every other flag, in all runs

| flag | traced to |
| --- | --- |
| `given_up` was 1 at a node with no limit, at `7c5e9c0` | The product: an upgraded segment that was damaged, and then lost its keys. It was known, and `616c6c58` mends it. |
| A converted folder that lost `keys.*` asked for a resume | My act, which took that loss for free. A converted log has no hand-overs. The verdict now allows that one question, and the manual names it. |
| Four messages were handed over twice | My verdict. The application had lost that answer just before such a resume, and said that it lacked them. It kept each once. |
| Full nodes drop old messages, and after a wipe do not fetch them all | Documented. |
| 97 saved messages left the mesh | Only their origin's disk had ever shown them, and it was rolled back. Documented. |
| A closed call stays closed after its desk says `resolved`; crews stop counting after a close | The second judge's model of calls is older than those rules. All nodes agreed with each other. |
| Under an eighth of a limit was kept whole: 278 KB of 2.5 MB | The second judge counts an SOS once, and the store keeps two copies, which makes 347 KB. |

Behind a relay that had forgotten keys, a node of the other release lacked about 4,500 of 8,300 messages, until all were upgraded. It now says `catching_up` meanwhile.
