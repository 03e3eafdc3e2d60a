# The outside check of the last commit

A model that had written none of the product did this check, so every finding here is model-labelled.
[The earlier one](upgrade-check.md) lists the promises that `test/` judges. This one asked what that list leaves out, and ran everything again.

## What the documents promise, and who judges it

All five promises have a verdict in `test/`, as does each row of the earlier list. These had none.

| promise | where it is made | now judged under faults by |
| --- | --- | --- |
| The inbox keeps its rules on an upgraded connection, which the Go client always uses | the API | `test/`: every other node's application now reads that way |
| `POST /v1/calls` and its acts: a retry is safe, a plea that no close saw stays open, her own end stands, and two desks agree | calls, the desk | the desk's load, below |
| A follower with a filter, who drops what has `left`, holds just what the filter picks | calls | the same |
| `floodlight restore` into the node's own folder loses nothing. `test/` restores only into an empty one | backups | the same |
| `kept_since`, `/v1/latest`, and a claim's count | the API, calls | the second judge |
| A node on a battery rests, and still delivers | the protocol | one run of the second judge |
| A history cursor from a restored folder gets `restarted`. The viewer in `test/` begins again by itself | the API | only the scripts, and package tests |
| Stations, assignments, duplicates, check-ins, CAP, TAK and the screens | the county's guide | only package tests, and some scripts |
| A node with no link for 30 s saves every status at once. One whose disk has failed still relays | the promises | only package tests, and one script for the disk |

Three are judged loosely: a status's wait at 30 s and not 26, a full node's reach only up to a quarter of its room, and a count of missed messages only as a lower bound.
Power cuts, scale, radios, wrong clocks and hostile nodes are left to other tests, as before.

## Method

Only the first of these is in the repository.

1. **The long form** of `test/`, with the upgrade from `b099ad5`.
2. **A second recorder and judge,** in Python, with a network namespace for each node. It excuses nothing. Its faults were given the new files' names, and it can now upgrade nodes under load.
   Its model of calls was given two documented rules about closes, which another model checked. Its desk could draw so low a rate that no notice was checked, which showed as a spoilt record that it missed.
3. **The desk's load.** Callers, crews and two desks use the API for calls on five nodes, which are killed, paused, backed up and restored in place.
4. **150 scripts** from earlier testers, one for each reported bug. Fourteen have adapted set-ups, and [three of those then showed less](eased-tests.md).

| scripts | change |
| --- | --- |
| `false_shared_key`, `inbox_loses_damaged`, `feed_skips_after_tail_damage`, `feed_misses_cancel_after_damage` | The byte is changed in every file that has the message. They still fail on `7fbccfa`. |
| `damage_hides_given_up` | It is changed in the oldest file of SOS that has outlived its log. |
| `lost_headers_wipe_log`, `both_headers_gone` | The headers are `head` and `format`. |
| `hard_link_snapshot_emptied`, `restore_over_thinned`, `second_upgrade_cuts_log` | Only the printed size of the log. They still fail on `7fbccfa`. |
| `power_cut_after_resume` | The cut follows the deletion of a log. That log came back in none of 16 cuts, so the script no longer reaches the hazard that it was written for. |
| `exercise_exports_as_actual` | The exercise is declared, and both exports must say `Exercise`. With none declared, an unmarked call is still exported as `Actual` after `exercise end`. |
| `open_files_lose_messages`, `file_limit_counts_as_damage` | Restarts make more files than the process may open. These two had been passing with 22, and so with no trigger. A build that closes no file breaks the second, but passes the first. |

## Results

Each is one run, on a machine of 32 cores that had much other work.

| commit | check | load | sends saved | result |
| --- | --- | --- | --- | --- |
| `5ede19bc` | long, seed 1001, before the upgraded connection was added | 110 | 129,186 | Every promise kept. This seed had [reopened a cancelled call](upgrade-check.md#results). |
| `b8ab5df8` | long, seed 2101 | 156 | 120,835 | Eleven acts of twelve kept every promise. **`boat` broke `reach`** for 8 status messages at a full relay. |
| `b8ab5df8` | the second judge: no limits, limits, and an upgrade | 67 to 194 | 9,626 | 1.7 million checks. Its only flag is that full nodes give up messages. It noticed 30 spoilt records of 30. |
| `b8ab5df8` | the desk's load | 67 | 2,077 | Every promise kept, in 9,346 checks. |
| `b8ab5df8` | the scripts | 142 | | 149 of 150 |
| `85b0661e` | the second judge: tiny disks, low caps, slow links, several faults a second, an upgrade of full nodes | 60 | 28,312 | Six runs, whose flags are all below. |
| `5cc7c50d` | long, seed 2201 | 80 | 125,916 | The five promises were kept in all twelve acts. **`long-flood` broke `passed`** for one SOS. |
| `5cc7c50d` | the second judge: no limits, limits, and an upgrade | 42 to 81 | 11,426 | Its only flag is that full nodes give up messages. It noticed 30 spoilt records of 30. |
| `5cc7c50d` | the desk's load | 44 | 1,983 | Every promise kept, in 9,683 checks. |
| `5cc7c50d` | the scripts | 70 | | 149 of 150. `power_cut_after_resume` gave no verdict in 600 s. |
| `04b7b438` | the long `upgrade` alone, seed 6101 | | 17,933 | Every promise kept. |
| `04b7b438` | the scripts, adapted anew by another model | 40 to 76 | | 150 of 150 |
| **`3cd1a91a`, the last code** | long, seed 6201 | 27 | 129,984 | Every promise kept, in all twelve acts. |
| `3cd1a91a` | the scripts | | | 149 of 150. **An SOS was not saved** in the set-up of `file_limit_counts_as_damage`. |

### A full relay can keep older status than it declines

A relay of 1 MB was wiped, and caught up between a boat with 5 MB and a town. It never fetched 8 of the town's status messages, though it fetched over 1 MB that was older.

The boat's link used up the room that one catch-up may take, so the relay took only the keys of the town's. A full node then seeks only status that is newer than the median date of its logs.
Live messages had made that date recent. The relay passed the messages on to the boat, and did not claim to have them.

It is no effect of load. `TestKnownBugFullRelayKeepsOlderStatusThanItDeclines` showed it in 30 runs of 30 in virtual time, with no fault. With no live messages during the catch-up it did not show in 10 tries.
A variant showed it on `b099ad5` in 3 runs of 5.

The promise of reach does not bind a node that has missed more than it can keep. But the manual says that such a node fetches the newest first, so the verdict has not been eased. [One fix](../bugs/older-status-before-newer.md) cost more than it gained.

### An SOS stayed "not passed" for 88 s

A relay of 2 MB had just been restored. It saved an SOS, and was killed 0.4 s later, just as both its neighbours got that. They had no limit, and 23,000 messages each.
The relay was linked to both within a second, and then said `catching_up` for 80 s. The SOS was still not passed when that ended, and became so only after another restart.

Nothing was lost or late, and the error is toward "not yet". But its caller is told that no other node has it. [A cause that fits](../bugs/passed-never-asked.md) has since been fixed.

### Many short starts use up the open files

That set-up starts a node 300 times under a limit of 256 files, and sends one SOS each time. One send failed, and the script did not keep the answer. It did not happen again in 40 runs, half of them at `04b7b438`, which had up to 130 files open.

With a limit of 128 and a nearly empty folder, the 110th start failed in 12 runs of 12, on both commits. The SOS got a 500, "too many open files", and so did a retry 12 s later. The node had 111 files of keys open, about one for each start.
So the first failure probably had this cause, with merges that had fallen behind.

### Every other flag

| flag | traced to |
| --- | --- |
| `notices_stall_a_shelter`: updates took up to 14 s, at a load of about 200 | The script asks for two free cores, and its node got a fifth of one. It now runs after the others. |
| `power_cut_after_resume` ran out of time, with no output | Probably the script: its `strace` can wait for ever on the killed node. A new copy hung so in 6 runs of 11, and in none of 17 once it killed `strace` too. |
| Full nodes give up messages | Documented. |
| A node of 1.5 MB that had missed 1.2 MB never fetched the oldest 167 status messages | Documented: its own messages left it less room than that. |
| 40 saved messages left the mesh | Only their origin's disk had shown them, and it was wiped or rolled back. Documented. |
| A crew's claim did not count after a close | The second judge's old model. All nodes agreed. |
| Resting nodes showed a cut link for 9 to 20 s | The second judge allows 9 s. A resting link is left to TCP's probes, and every message was on time. |
