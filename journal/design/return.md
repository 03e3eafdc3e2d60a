# Coming back on phones' Bluetooth

## The problem

In `phone-return`, 15 boats come back after ten minutes. Each lacks 1,200 messages, and together they bring about 500 that everyone
lacks. They should heal in 45 s. **They took 55, 50 and 60 s, and the first run broke reach** (seeds 7101 to 7103, at `73f749c`).
There `plumtree` takes 60 to 68 s and `flood` 85 s or more, and both break reach every time. Seeds 101 to 103 took 48 to 50 s at `74c4391f`.

[A third design](#fetching-from-the-phones-that-stayed) takes 41 to 51 s on seeds 8101 to 8106, for 47 to 54 s before. **Two of the six still miss.**
[A fourth](#both-limits-at-once) takes 38 to 47 s, and misses on 6 seeds of 32, where the third missed on 18.

## Where the time goes

| | seconds |
| --- | --- |
| A scan and a dial | 5 to 12 |
| 1,200 messages of 165 bytes, with retries | 17 |
| Every link lists its keys | 3 |
| What it sends to others, announcements, wants and framing | about 13 |

The median boat's radio is full from 10 s to 35 s, and it heals in 41 s. The figure is the worst boat's: one that linked late, or
whose neighbours serve several boats. The 500 cross the tree at 17 a second, since its branching relays are full, so they too take about 45 s.

**Five of the 29 seeds that I ran, at several commits, broke reach.** In the two that I traced, a few residents had been out of range all along, and a boat became their only way in.
The boat must then take 1,200 messages and pass them on, which is 37 s of its radio before any of the other rows.
`TestKnownBugReturnOnPhoneBluetoothIsLate` shows it.

## What was tried

Mean heal time, each beside its own baseline, since other rules changed meanwhile. One seed varies by about 3 s with any change.

| change | seeds | from, to | kept |
| --- | --- | --- | --- |
| **Routine searches wait while a backlog spreads** | 12 | 53.8, 49.3 | yes |
| Ask a link for at most 0.2 s of the radio ahead | 12 | 48.2, 46.8 | no |
| That, and a fifth of it of a neighbour that is itself behind | 12; 8 new | 48.2, 46.1; 47.5, 47.3 | no |
| A second design: old messages are only pulled, from any link | 6 | 47.1, 47.5 | no |
| Narrow trees, by four times the toll for a third child | 12; 12 | 53.8, 52.2; 46.8, 47.8 | no |
| Search only three links at once | 6 | 46.4, 48.7 | no |
| Ask in a random order, as BitTorrent does | 6; 12 | 47.1, 48.2; 46.0, 45.5 | no: the newest should come first |
| Do not time the radio during a catch-up | 12 | 48.2, 48.2 | no |
| A full radio announces later | 6 | 53.6, 53.3 | no |

## Wrong guesses

- Some boats measured their radio at a quarter of its rate, and I took that for the cause. With the true rate they were no quicker.
- The smaller window gained 6 s on the six seeds that I first tuned on, under 1 s on eighteen, and nothing on new ones.
- Pulling uses the idle leaves, but it doubles announcements and adds a want for each message, and the riverside is full either way.
- I first put routine searches off on every radio. `bluetooth-boats` then broke reach on three of nine seeds, for none before, and on two with a wait of only 5 s more.
  So a search early in a wave seems to help where it is cheap. It now waits only where it would take over a hundredth of the radio.

## Fetching from the phones that stayed

A log of every frame showed two limits, which is probably why no single change above gained much.
The boats' 500 messages cross the residents' tree in about 45 s. And the worst boat has its history after 48 s:
boats linked to each other, so three of them shared one resident, and hundreds of their requests waited there.

On a radio under 0.38 Mbit/s, a phone that is catching up now:

- charges a toll, and so becomes a leaf;
- does not count a link to another such phone, and dials several others at once;
- asks such a phone last;
- counts a round trip as 150 ms at most when it sizes its requests, since a link made under load has never shown its true one.

Mean heal time of a prototype on seeds 8105 to 8110, with one part off at a time. The old rules took 48 s there. Under 2 s is noise.

| off | seconds | kept |
| --- | --- | --- |
| nothing | 42.3 | |
| small requests | 46.4 | yes |
| the toll | 45.3 | yes |
| not counting those links | 44.9 | yes |
| asking them last | 44.4 | yes |
| thrift, and so no grafts, on an idle radio | 43.8 | no |
| three times the toll for a third child | 42.4 | no, though the median resident was done 6 s sooner with it |

Then with [pulses](slow-breaks.md), which cost about 2 s here, on seeds 8103 to 8110. The first four rows add up.

| change | seconds | kept |
| --- | --- | --- |
| none | 46.2 | |
| Dial phones that charge no toll and are in a large piece | 45.7 | yes |
| Dial several at once | 44.4 | yes |
| Charge the toll from the moment of return | 44.1 | yes |
| Wait 3 s, or 8 s, for the tree before pulling an old message | 45.4; 44.1 | no: SOS took 2 to 5 s longer |
| A resident that serves a boat charges a toll too | 45.2 | no |
| Push nothing old between two boats | 44.9 | no |

Pulling all old messages lost again: 46.7 s for 41.6, on four seeds.

Every row above also had a search list a range, and not split it, when the two counts differed much.
That failed `TestFloodlightBesideItsRivals`, and was left out. The mean of seeds 8101 to 8106 was 48.5 s with it and 45.5 without,
so my sum that it would save round trips did not show in a run.

What is left is the first limit: the last residents have the boats' messages after about 44 s.

## Both limits at once

Timing the two limits apart showed why single changes had seemed useless. Each eased one limit, and the other then set the figure.
*History* is when the worst boat has the residents' messages. *Wave* is when 95% of residents have the boats'. On a slow radio now:

- a third child always pays the higher toll, since the tree cannot move once a wave has filled it;
- a phone that is back closes its spare links to others that are. They took about a fifth of its bytes, much of that in announcements;
- an old message is only announced on a link that has 8 queued. Its neighbour would get it elsewhere, and push it back;
- a phone that stands still chooses whom to dial partly by lot. In one trace, three residents each served three to six boats.

Means of seeds 401 to 420, which were not tuned on, at `138770b6` with one rule off at a time. About 1 s is noise.

| off | history | wave | heal | over 45 s | broke reach |
| --- | --- | --- | --- | --- | --- |
| all, which is `e8d83fd4` | 42.6 | 44.2 | 45.3 | 11 | 1 |
| nothing | 38.6 | 42.6 | 42.6 | 3 | 2 |
| the toll | 39.2 | 45.6 | 45.2 | 10 | 2 |
| closing those links | 42.3 | 42.3 | 44.0 | 4 | 2 |
| the short queue | 40.9 | 42.2 | 43.4 | 6 | 2 |
| the lot | 39.1 | 42.5 | 42.6 | 3 | 2 |

**The lot shows no gain there,** though it gained 1.5 s on the 15 seeds that it was tuned on. It is the first to take out.
Seeds 301 to 312 went from 45.2 to 42.8 s, and from 7 misses to 3. The first two rules alone gained 3.9 s on ten tuning seeds, and 0.7 s on twelve new ones.

These lost. Commit `da10f1d4` has a switch for each of the first four.

| change | seeds | heal, from and to | |
| --- | --- | --- | --- |
| Pull an old message after 5 round trips | 10 | 46.6, 47.0 | The wave was 2 s quicker, and SOS 4 s slower. Twelve round trips gained nothing either. |
| Half the window for old messages | 10 | 46.6, 48.2 | SOS p99 fell from 10.5 to 7.2 s. That is a trade worth another look. |
| Tell a fellow nothing of what a search found | 10 | 42.7, 43.0 | |
| Eight times the toll for a third child | 10 | 43.0, 44.6 | |
| Pull sooner while the radio is idle | 15 | 43.0, 44.1 | |
| A queue of 2, and twice the lot | 15 | 43.2, 45.8 | |

**What is left.** The wave is about 560 messages, and relays with three copies are 85 to 95% busy with it. Three copies alone take 22 s, after 8 s for a link.
So 37 s needs smaller messages, or a second tree. `TestKnownBugReturnOnPhoneBluetoothHealsSlowly` shows the miss.
Phones whose only way in is a boat are no better off. In two traces, the boat still had 540 and 790 messages queued for one of them at 40 s.
Reach broke on 3 of 44 seeds before, and on 5 of 47 after, of which 15 were tuned on.

## Pockets

A *pocket* is some residents who are out of range of the rest, until a boat joins them. 52 of 373 valleys have one.
At `1bdd30c8`, **reach broke in 20 of 25 valleys with a pocket, and in none of 20 without.** Nothing below was kept.

### The bytes

Percent of the radio's bytes, both ways, in the first 45 s. Means of seeds 1, 11 and 21, from a log of every frame.

| | boats | the 15 busiest residents |
| --- | --- | --- |
| New messages, about 150 bytes each, of which 64 are the signature | 59 | 60 |
| The radio's framing | 12 | 15 |
| Retries | 7 | 7 |
| Searches | 9 | 3 |
| Announcements | 5 | 6 |
| Wants | 3 | 2 |
| Duplicates | 2 | 5 |
| Adverts, padding and the rest | 3 | 2 |

Retries take 10 to 23% of a link into a pocket. Each further link of a boat costs it about 35 kB in keys and frames, which is 3 s.

### The seconds

A pocket has 60 s for about 1,300 messages.

| | seconds of a full radio |
| --- | --- |
| The boat links to the pocket | after 3 to 18 |
| The boat takes them in and passes them on | about 54 |
| The pocket's first phone does so, to one child | 40 to 44 |
| The same, to two children | about 63 |

The last three rows overlap. So a pocket is in time only if it links early, its tree is a chain, and two radios stay nearly full throughout.
They do not: a boat with three sources takes in up to four messages for each that it passes on. In two seeds it also sent much of the history to two phones of one pocket.

### Trials

Each change's effect by itself, fitted to 100 runs of ten valleys with pockets, with about half of the switches on in each.
The standard errors are 0.8 and 0.6 s. Commit `875f8648` has the switches.

| change | last phone (s) | heal (s) |
| --- | --- | --- |
| Ask for less while a bridge has a queue | -3.2 | +1.2 |
| Push all backlog over a bridge, with no announcements or wants | -2.0 | -0.4 |
| Do not time the radio under backlog | -1.7 | +0.7 |
| A full relay pushes to one child, and the others pull from idle neighbours | -1.4 | +0.8 |
| A boat's toll rises with each child | -1.1 | -0.4 |
| A full relay's lazy links get no word of old messages | -0.2 | -1.1 |
| Ask in a random order | +0.2 | +0.5 |
| Announce even on a choked link | +1.5 | +0.1 |
| Gather small frames for 0.5 s | +1.6 | -0.1 |
| Frames of 1,100 bytes, not 700 | +3.0 | -1.0 |

To stop asking altogether came in bursts, and left the radio idle between them. A credit of 0.3 of the radio was smoother, and went on to new seeds:
the first 20 with a pocket from 1001 on, and all of 2001 to 2025, of which five have one.

| | pockets: broke reach | last phone | heal | 2001 to 2025: broke reach | heal | over 45 s |
| --- | --- | --- | --- | --- | --- | --- |
| `1bdd30c8` | 15 | 71.6 | 47.7 | 5 | 45.2 | 10 |
| Credit and pushes, which is `81279046` | 12 | 66.5 | 55.5 | 5 | 47.4 | 12 |
| Those, and gathering from `161e73b9` | 11 | 68.1 | 53.9 | 4 | 46.2 | 10 |
| Pushes and gathering | 13 | 71.0 | 46.5 | | | |
| Credit and gathering | 16 | 71.5 | 49.8 | | | |

The credit moves the wait from the pocket to the boat, and saved only pockets of one or two phones.
Gathering took `phone-town` from a p99 of 17.9 to 21.2 s on seeds 901 to 905, and broke a promise in one.

### Wrong guesses

- **That something throttled the link into the pocket,** since the boat ended with its radio 40% busy. The phone at the other end was full, with three copies.
- **That credits, or the boats' greater need, held up the wave.** Without either, ten valleys healed in 44.2 and 43.8 s, for 44.2 s.
- **That a tree of short links would save retries.** A fare for length doubled the duplicates, and healed no sooner.

A pocket of three or more needs a chain, and fewer links at its boat. Both are choices of links, and neither has been tried.
