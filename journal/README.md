# The journal

Each file records one decision or one bug, as it stood when it was written: the problem, the options with their numbers, and the wrong guesses. [The manual](../docs/README.md) describes today's product.

- [design/](design) has the decisions. This page lists them all.
- [bugs/](bugs) has a file for each bug, named for its symptom. Search it before you change a rule that looks needless.
- [bugs/open/](bugs/open) has those that are still open. [The known issues](../docs/known-issues.md) are made from them.
- [limits.md](limits.md) says why no fix can lift some limits, [leads.md](leads.md) has reports that nobody has confirmed, and [a few fixed bugs](fixed-without-a-file.md) have no file.

## Read these ten first

1. [The first version](design/first-version.md) has the choices that everything else rests on.
2. [The simulator](design/simulator.md) says how 40,000 phones run in parallel and give the same record each time.
3. [One tree or several](design/one-tree.md) says why messages follow a tree from a root.
4. [One link planner](design/link-planner.md) has the one rule for dialling, which replaced 28.
5. [One clock for every deadline](design/deadlines.md) says how a message can be held back safely.
6. [One price for shared air](design/medium.md) says how a crowd shares a few channels.
7. [Admitting status](design/one-admission.md) says what an overloaded mesh refuses.
8. [A store whose files are written once](design/store.md) says how a node runs for ever on a small disk.
9. [A message says what its writer had seen](design/calls.md), so calls need no clocks.
10. [What each mechanism gains by itself](design/mechanisms.md) shows how to tell whether a rule is needed.

## Built, and not in the product

These commits are in main's history, but none of their changes is in its files. So a merge brings nothing: go on from one with `git cherry-pick BASE..COMMIT`.

| Work | Base | Commit | What it waits for |
| --- | --- | --- | --- |
| [One log of own messages](design/own-log.md) | `bb56e820` | `e4b6b302` | A way to keep them when a running copy is unpacked over a full folder |

## Every design note

"Holds" is said of the decision. A note's figures and names are those of its day.

### The whole

- [Where the time goes](design/where-the-time-goes.md). As of `d15e774e`.
- [40,000 real processes, with throttled nodes](design/full-size-throttled.md). As of `ab5a61ca`.
- [40,000 real processes, with gathering and one admission](design/full-size-gathering.md). As of `d0f0ca9b`.
- [40,000 real processes, with rounds](design/slow-relays-at-full-size.md). As of `de33cfd5`.
- [A path for each link, and one admission](design/path-and-room.md). Holds.
- [The first choices](design/first-version.md). Holds, but for the store and admission.
- [What the fixes after `8177236a` cost](design/cost-of-correctness.md). As of `ffaca6a9`.
- [Splitting the node into parts](design/node-parts.md). Holds.
- [One reading of clocks, and no one estimate](design/one-reading-of-clocks.md). Holds.
- [The protocol's rules, with their numbers](design/protocol-rules.md). As of `7c5e9c0`.
- [What each mechanism gains](design/mechanisms.md). The method holds. The figures predate [medium](design/medium.md).
- [Tests that judge the design, and not one seed's luck](design/tests-of-luck.md). Holds.
- [Trying to delete mechanisms](design/fewer-mechanisms.md). A record, from before [medium](design/medium.md).
- [Bugs found by reading the protocol](design/review.md). A record.
- [What fixes cost in speed](design/cost-of-the-fixes.md). A record of the former store.

### Links

- [A path for each link](design/paths.md). Holds.
- [Room on a slow line, thin lines, and idle ones](design/thin-lines.md). Holds.
- [Version 3 of the link](design/link-version-3.md). Holds.
- [Which phones to link to](design/link-choice.md). Revised by [link-planner](design/link-planner.md) and [shape](design/shape.md).
- [Merging clusters, and taking turns](design/merging.md). Exact bridges and turns hold. The rest was replaced by [link-planner](design/link-planner.md).
- [One link between two crowds](design/sole-links.md). Replaced by [link-planner](design/link-planner.md).
- [Worlds that missed the deadline](design/hard-worlds.md). Its link rules were replaced by [link-planner](design/link-planner.md).
- [One rule for every dial](design/link-planner.md). Holds.
- [Needless dials and cuts](design/link-storms.md). Holds.
- [The tree on scarce air](design/shape.md). Holds.
- [Jams on shared air](design/jams.md). Holds.
- [Backlog on a long way through crowds](design/long-valley.md). Holds.
- [A backbone with waves, for shared air](design/backbone.md). Holds.
- [A steady 75 a second in the town, and what the backbone left worse](design/steady-load.md). Holds.
- [The slowest hand-overs on shared air](design/stragglers.md). Holds.
- [Room that nobody takes](design/unused-room.md). A record.
- [An idle mesh on batteries](design/upkeep.md). Holds.
- [Hostile phones](design/strangers.md). Holds. The figures are old.

### Spreading messages

- [One tree or several](design/one-tree.md). Holds. [lanes](design/lanes.md) adds trees to large meshes.
- [More trees for large meshes](design/lanes.md). Holds.
- [A second parent on the longest path](design/spine.md). Holds.
- [Batches for phones off that path](design/batching.md). Holds.
- [When to pull and announce](design/pull-timing.md). Holds on free air. See [medium](design/medium.md).
- [Fewer bytes on the air](design/bytes.md). Holds.
- [Compact bodies](design/compact.md). Holds.
- [Measuring the radio](design/measuring.md). Holds. [medium](design/medium.md) adds shared air.
- [Thirty real nodes behind one queue](design/real-crowd.md). Holds.

### Overload

- [Credit for status, pooled along the tree](design/credit.md). Holds.
- [One admission for every medium](design/one-admission.md). Holds.
- [Credit on slow radios](design/slow-radios.md). Holds.
- [Admitting status by what is delivered](design/admission.md), and [by the dearest air](design/dearest-air.md). Their signs of delay hold. The fair rate was replaced by [one-admission](design/one-admission.md).
- [The price of the dearest air](design/dearest-air.md). Holds.
- [What got worse where air is plentiful](design/plentiful-air.md). Holds. It revises [admission](design/admission.md) where links take turns.
- [A full radio](design/overload.md). Pulling holds. Refusal was replaced by [admission](design/admission.md).
- [Waiting before a save](design/intake.md). The wait holds. Its rules were replaced by [admission](design/admission.md).
- [The first fair rate](design/first-admission.md). Replaced by [admission](design/admission.md).
- [Forecasting late messages](design/signal.md). Replaced by [admission](design/admission.md).
- [Early trials of that](design/first-trials.md). Replaced by [admission](design/admission.md).
- [Later trials, and bursts of SOS](design/loaded-worlds.md). Its admission was replaced by [admission](design/admission.md).
- [Bursts that have ended](design/ended-bursts.md). Replaced by [admission](design/admission.md).
- [Bursts on slow radios](design/bursts.md). Revised by [medium](design/medium.md) and [admission](design/admission.md).

### Catching up

- [What catch-up costs](design/catch-up.md). Holds.
- [What matters comes first, and stays longest](design/matters.md). Holds. The village of 72 hours keeps every open call, but its third day costs more.
- [One clock for every deadline](design/deadlines.md). Holds.
- [Keeping old messages out of the way](design/backlog.md). Its pace was revised by [medium](design/medium.md).
- [Old messages in the gaps](design/spacing.md). Its pace was revised by [medium](design/medium.md).
- [The heavy valley's tail and healing](design/heavy-valley.md). Holds.
- [Boats behind one gateway](design/need.md). Holds. The figures predate [medium](design/medium.md).
- [Returning on Bluetooth](design/return.md). Holds.
- [Broken links on Bluetooth](design/slow-breaks.md). Holds.
- [Thin places and moving roots](design/thin-places.md). Holds.
- [Fetching through full relays](design/errands.md). Replaced by [pipe](design/pipe.md), except on links to earlier releases.
- [A full relay as a pipe](design/pipe.md). Holds.

### The store

- [Files that are written once](design/store.md). Holds.
- [Its exact rules](design/store-rules.md). As of `7c5e9c0`.
- [The first store](design/first-store.md). Replaced by [store](design/store.md).
- [A limit on the folder](design/bounded-disk.md). The aims hold. The method was replaced by [store](design/store.md).
- [Room before a write](design/making-room.md). Replaced by [store](design/store.md).
- [Suspicions that were no bugs](design/store-leads.md). A record of the former store.
- [A disk that fails every sync](design/bad-disk.md). The rule holds, in [store](design/store.md).
- [Snapshots and lower limits](design/room.md). Holds.
- [A disk that hangs](design/store-hung-disk.md). Holds.
- [Copies and damage](design/store-mending.md). Holds.
- [One log of own messages](design/own-log.md). Tried, and not kept.
- [The split by job](design/store-jobs.md). Holds.
- [A model to test against](design/store-model.md). Holds.
- [What became of each loss and wrong answer](design/losses-and-wrong-answers.md). Holds.
- [A full node's memory, and a lone sender's syncs](design/store-costs.md). Holds.
- [Keeping words with their calls](design/words-with-their-calls.md). Holds.
- [Upgrades and backups](design/upgrade.md). Holds.
- [At most once, after ids are forgotten](design/forgotten-senders.md). Holds.
- [Orders on a full phone](design/standing-orders.md). The rule holds, in [store](design/store.md).
- [Two nodes from one folder](design/copied-folders.md). Holds.

### Calls, notices and screens

- [What a desk says by itself](design/follow-ups.md). Holds.
- [A message says what its writer had seen](design/calls.md). Holds.
- [Words of two desks that cross](design/crossed-words.md). Holds.
- [The index on disk](design/index-of-calls.md). Holds, with SQLite in place of bbolt.
- [A desk with a long history](design/long-history.md). Holds.
- [A crowd at a shelter](design/waiting-pages.md). Holds.
- [Floods of calls at the desk](design/floods-of-calls.md). Holds.
- [The first list of calls](design/first-calls.md). Largely replaced by [calls](design/calls.md) and [index-of-calls](design/index-of-calls.md).
- [Sorting, claims and reopening](design/first-dispatch.md). Revised by [calls](design/calls.md) and [dispatch](design/dispatch.md).
- [The export, the feed and trusted keys](design/desk.md). Trust holds. See [index-of-calls](design/index-of-calls.md) and [notices](design/notices.md).
- [Triage and assignments](design/dispatch.md). Holds.
- [Who hears the desk](design/stations.md), [the map of links](design/links.md), and [threads with stations and crews](design/threads.md). They hold.
- [Sequences of CAP alerts](design/cap-sequences.md). Replaced by [notices](design/notices.md).
- [When an order ends](design/notices.md). Holds.
- [What the page sends](design/page-answers.md). Largely replaced by [page-acts](design/page-acts.md).
- [The page sends acts](design/page-acts.md). Holds.
- [The desk's screen](design/desk-screen.md). Holds.
- [An offline map](design/map.md). Holds.
- [Residents on a shelter's laptop](design/roles.md). Holds. Its limits were revised by [shared-address](design/shared-address.md).
- [A shelter behind one router](design/shared-address.md). Holds.
- [Strangers relay, and are not believed](design/trust.md). Enrolment and revocation are built, and so are [sealed details](design/sealed.md).

### Interfaces and radios

- [A help point](design/help-point.md). Holds.
- [What the API may cost](design/http-api.md). Holds.
- [The inbox and history](design/library-inbox.md). Holds.
- [The `inbox` command](design/inbox-command.md). Holds.
- [The mobile binding](design/mobile.md). Holds.
- [The Android app](design/android.md). Holds.
- [A second reading of the app](design/android-reading.md). A record.
- [A page off the screen](design/android-courier.md). Holds.
- [Wi-Fi and Ethernet](design/lan-radio.md). Holds.
- [Bluetooth on Linux](design/bluetooth-radio.md). Holds.
- [Gateways on one slow, shared channel](design/gateway.md). Holds.
- [A gateway on a real modem](design/gateway-host.md). Holds.

### Measuring and testing

- [Measuring a node](design/node-cost.md). The method holds. [cpu](design/cpu.md) has newer figures.
- [The cost of waking](design/node-wakeups.md). Holds. [cpu](design/cpu.md) has newer figures.
- [CPU for each delivery](design/cpu.md). Holds.
- [Slow phones](design/slow-phones.md). Holds.
- [Slow phones on a dozen machines](design/dozen-machines.md). Its rule for credit is now steeper.
- [Less to do on a busy machine](design/busy-machines.md). Holds.
- [A slow machine that spans the valley](design/slow-relays.md). Holds.
- [The earlier protocol's figures](design/figures-before-the-medium.md). A record.
- [Figures for single parts](design/figures-of-parts.md). A record.
- [The simulator](design/simulator.md). Holds.
- [Its model of shared air](design/shared-air.md). Holds.
- [The judge](design/judging.md). Holds.
- [Realistic faults of radios](design/harder-worlds.md). Holds.
- [Which random worlds are fair](design/feasible-worlds.md). Holds.
- [The size of a record](design/record-size.md). Holds.
- [The report](design/run-report.md). Its headline was replaced by [main-cluster](design/main-cluster.md).
- [What the report leads with](design/main-cluster.md). Holds.
- [What limits localmesh2](design/localmesh2.md). Holds.
- [Real processes on a simulated radio](design/drill.md). Holds.
- [40,000 real processes, while machines fail](design/large-run.md). A record.
- [The outside check](design/outside-check.md). Holds.
- [The outside check of the new store, and of an upgrade](design/upgrade-check.md). Holds.
- [The outside check of an earlier release's last commit](design/last-check.md). A record.
- [The outside check of lines, gateways, sealed calls and the help point](design/county-check.md). A record.
- [Testers' scripts after the link's version 3](design/scripts-across-link-versions.md). A record.
- [The tests that had been eased](design/eased-tests.md). A record.
- [Quicker tests](design/quick-tests.md). Holds. [ci-lanes](design/ci-lanes.md) replaces its order of checks.
- [CI in lanes](design/ci-lanes.md). Holds.
- [One list of known issues](design/known-issues.md). Holds.
- [Building a release](design/release.md). Holds.
