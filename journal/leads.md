# Leads

These were reported, and have not been looked at again. One that is confirmed becomes [an open bug](bugs/open). The testers were models, and so were the authors.

- On a machine with 400 to 700 runnable threads and a slow disk, the outside check [broke](design/sealed.md) `copies`, `passed`, `prompt` and `reach` in every run, and `current`, `feed` and `answers` once. Several page tests timed out. Released code was not run beside them, so throttling may have a part in it. `copies` allows 1 s for a new key, which takes about ten syncs.
- While a newcomer took in a million messages on a busy machine, its neighbour refused 130 of 810 status. A processor's room is the suspect.
- [What matters first](design/matters.md): a full phone that never gets a call's end keeps it as open.
- A folder whose limit was lowered to a twentieth later passed it for a moment, by about a tenth. Its ledger then took two fifths of the limit, so a rewrite of that is the suspect. Not traced.
- Leads on sealing, model-labelled: the help point's form does not say that a name is sealed. `export --near` misses a hidden place. A caller who is joined to a row late is told who is coming, but not what that crew had already written. One CAP version of a sealed call of 18 messages had 128 KB of references, and sealed parts count among its versions.
- [An emptied file of SOS in an upgraded folder](design/scripts-across-link-versions.md#a-wrong-guess-and-a-lead), which no neighbour can replace, is not counted in `damaged` or `given_up` within 45 s.
- Since [the node measures its medium](design/medium.md), and not traced: `surge` heals later.
- With paths, throttled nodes and waves, seed 1 of `tidewater-mixed` went from 13.7 to 15.5 s, and `tidewater-heavy` from 10.1 to 9.3 s. One run each cannot tell a draw from a slower mesh.
- `tidewater-mixed` [went from 14.7 to 19.3 s](design/heavy-valley.md#the-whole-valleys), in one run each. Its tail is probably [that of its unluckiest slow phone](design/plentiful-air.md#tidewater-mixed). `town` 11003 took 2.6 s, where other seeds take 1.
- Real processes at 22 to a core, and new seeds of the three `tidewater` valleys. `long-absence` 903, and `town` 2701 at 1,300 a second, kept every promise at `589ba4c`, and `tidewater-heavy` 7310 did at `e3c66b8`.
- A node of `04a729d` does not say why it cannot link. Off Linux, [a drill's backup](bugs/drill-backup-of-running-node.md) does not wait for its node to stop.
- [Each start that saves a message](bugs/short-starts-use-up-files.md) leaves three small files, which every later start syncs. The 1,000th took about 0.7 s.
- With IPv6 off, six laptops that each had Wi-Fi and a cable to one network sent 122 datagrams a second, where they used to send 16. Answers to deaf laptops grow as their number times that of the others.
- A read that finds a new reply [folds its call whole](design/index-of-calls.md#a-flood-of-replies), so a live flood on one call makes each read dearer.
- On a trial build, `quarter-air-long` 7102 took 22.8 slots, where 20 are allowed. `shelter` 206 misses its 5 s for SOS. Two builds near [the price of the dearest air](design/dearest-air.md) broke reach on `town-air` 202, and the cause is not proved.
- Leads in the mesh: a bridge that serves the oldest of a backlog first on a very slow link; a fast path with a round trip of 600 ms that is measured at 650 kbit/s, and a hub with 16 dependants on it that was 2.6 s late once; a newcomer that had 428 of 12,368 messages 45 s after its neighbour's reads worked again, in 1 run of 4 and not in 12 since; idle nodes that send 1.3 KB/s at a round trip of 2.7 s; a restarted forgetful phone that took 9 to 48 s for a later boat's old messages, where `a28b1ab` took 17 to 29; 15,000 messages of backlog that took 60 to 90 s at a round trip of 1.5 s; a few live SOS that waited 30 to 100 s behind a catch-up on a slow link; a hub at a round trip of 2.8 s whose dependants lacked messages after 60 s in 1 run of 10; a restored phone, mostly full of its own messages, that lacked 69 of them after 80 s; relinking that grows slower with each new lease behind a dead router.
- The store is new. [The old one's leads](design/store-leads.md) have not been tried on it. [Its model](design/store-model.md#fresh-lives) still fails about one fresh life in 3,000. About one seed in 100 [has two lives](design/store-model.md#seeds-with-two-lives). Those that are not mended have rows above. How a restore is told on Windows and [on a phone](bugs/copy-unnoticed-on-arm.md) has not been run, and on FAT a new mount may pass for one.
- [A full relay once said `catching_up` for minutes](bugs/relay-awaits-one-key.md). [The pipe](design/pipe.md) has since replaced that code.
- A restored, full relay once said `catching_up` [for 80 s](bugs/passed-never-asked.md), which is not explained.
- Leads on calls, each seen once: after 14 joins and splits of one call, a `low` triage of its row did not lower it; a helper who undoes `resolved` on a row tells the duplicate's caller "Is not coming"; a CAP Update's `note` is dropped.
- Leads on the pages and clients, each seen once or only read: a practice call's made-up name goes with the next real SOS; an `unassign`'s words are not in the crew's alert; a crew that stops sharing its position keeps it at the desk for 10 minutes; a stolen key's own order vanishes with no alert, and at a node that has had no link a returning one raises none; `/desk` and `/` each send only their own outbox; the app notifies of no triage; `--https` with an address that the machine lacks stops a start.
- [Chromium once crashed](bugs/chromium-crashes-in-fontconfig.md) under a test of the page.
- An API refused connections in 1 run of 85, and not in 950 starts since. [A taken port would do that](bugs/accept-stops-node.md).
- Leads on disks: on an aborted ext4, `status` never names the disk; on Windows, [`Close` may wait for a hung read](bugs/close-waits-for-hung-read.md).
- [A firewalled hub](bugs/firewalled-hub.md) has not been tried in series.
- World 1011 is late on its own draw since `5ce451bd`, but on none of 60 others, where `8177236a` is late on 4.
- Seed 31001499 of the store's model had an SOS refused on a full disk that hung. The model's send does not wait as a node's does, which may be the cause.
- A catch-up on loopback, on a machine at a load of 140, fell from 15,000 messages a second to 350 for 14 s with its CPU idle. A throttled node's bound on pulls, or a starved one's credit for backlog, is the suspect. Not traced.
- [Among 40,000 real processes](design/slow-relays-at-full-size.md#why-the-last-were-last), a phone with one neighbour in range had nothing for 12 s. The repair of that link was not traced.
- [A node in rounds](design/slow-relays.md#wrong-guesses) leaves the air to its neighbours to judge, so a large town whose phones are all short of CPU may not find its air full. Not run.
- In [the outside check](design/county-check.md#the-promises-and-the-last-run), a row whose duplicate a desk had triaged as `low` stood among the untriaged calls with a life in danger, by its wait. Whether such a row should come first is not written down. Not traced.
