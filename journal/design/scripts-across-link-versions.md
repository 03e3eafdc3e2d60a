# Testers' scripts after the link's version 3

Version 3 does not link with earlier releases. Nine of the testers' scripts run an earlier release, and four of those linked it to the program under test. The testers were models, and so is the author of these changes.

Three test stored data, and have adapted set-ups. Their checks are unchanged. Each passed once on this version, and showed its fault once on `8177236a`, so the trigger still happens.

| script | change |
| --- | --- |
| `backup/emptied_file_hides_upgraded_calls` | The boat is made with `binary=first`. After the first `desk.stop()`, add `boat.stop()` and `boat = Node('boat', peers=[desk])`, which upgrades it too. |
| `backup/upgrade_reopens_closed_calls` | Before the line `assert not still_open()`, add `desk.stop()`, `desk = Node('desk', peers=[shelter], binary=after)` and `assert until(lambda: shelter.status()['links'], 30)`. |
| `leads/follower_misses_restored_calls` | The boat is made with `program=desk.program`. |

`links/half_upgraded_relays_strand_sos` tests only a mesh of mixed releases, and is retired.

The other five link only like with like, and passed as they are: `backup/restore_on_tight_disk_costs_history`, `backup/backup_of_running_old_node_is_damaged`, `operator/symlinked_log_overwritten`, `operator/upgrade_on_full_disk` and `operator/second_upgrade_cuts_log`.

## Two more, for other reasons

Only their set-ups changed. A model that had not adapted them ran each once on `8fc45c8d`, where both passed, and once on a build with the bug.

| script | change | its trigger |
| --- | --- | --- |
| `leads/retry_by_code_says_not_saved` | The town cancels the three calls before the flood, since a full node now keeps open calls. | It faults on `8177236a`: the retry gets 404. It still asserts that a call was given up. |
| `disk/power_cut_after_resume` | `strace` is killed with the node, or it can wait for ever. That comes after the cut. | No release shows it: `7fbccfa` had the bug, but fails the set-up, and `8177236a` passes. On a build whose resume leaves out given-up ids, 90 of 1,000 came again. |

## A wrong guess, and a lead

The first script was at first adapted without upgrading the boat, and failed. No neighbour then has the 40 calls of the emptied file. After 45 s history lacked them, and `damaged` and `given_up` were both 0.
`d15e774e` does the same once the boat is stopped. It was not traced, and nor is it known when the node counts them.
