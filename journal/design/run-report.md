# A report that does not reassure wrongly

## The problem

The report showed the judge's view, and the judge covers only what is promised. Twelve phones 3 km apart got six "kept" and an
SOS time of 0.008 s: each phone is its own steady component, and has its own message at once. A valley of 2,000 got 0.69 s
"over all phones", from 53% of its SOS; the rest came from boats or from phones that restarted, and took up to 44 s. Every
figure was right by its definition, and a planner would have read each wrongly.

The figures' definitions are shared with an independent referee, so they stay. What changed is what comes first, and what each
figure says of itself. On 72 random worlds of all nine families, the referee still agrees on the verdict and, within 0.002, on
every number that both give.

## Who is everyone

| option | why not |
| --- | --- |
| The sender's steady component | That is the promise again. |
| Every phone | One phone that is dead for good turns every later SOS into "some". |
| Every honest phone that is running at the end, in range or not | Batteries run out. An SOS that got to one neighbour "reached everyone" once the three phones that lacked it for a minute had died. |
| Those, and any that ran for the 30 s after the send | Chosen. A phone out of range is a person unheard, and 30 s is what the promise allows. |

## Who could have been reached

Leading with "everyone" alarmed as wrongly as the promise had reassured. The 40,000-phone valley opened with "0 of 2,439 SOS
reached everyone", because 89 phones are out of all range. So the lead counts the phones within reach, and says in the same
sentence how many were not: alone, "58 of 59 reached everyone within reach" is also true of a valley in 30 pieces.

| within reach is | why not |
| --- | --- |
| Joined by range at any instant after the send | A walker who leaves half a second after the send, or a boat that passes in less than a dial, would count as the mesh's miss. |
| What the promise owes | It needs 60 s, so nothing would be within reach in a short run, or of a late SOS. |
| 40 s in a steady group with a phone that had it by the middle | Chosen. The judge already has those edges. With periods 10 s apart, whatever the promise owes is within reach. |

## What a cut-off stretch is

The first three were compared on paper, and the others built.

| option | what came of it |
| --- | --- |
| The judge's steady components | They need 40 s, and ignore caps. A bridge that is down for 20 s would not show, nor would a crowd in range that never links. |
| Join phones that were ever cut off together | One boat chains every hamlet that it visits into one place. |
| No main cluster: a row for every cluster | The town's own row says nothing, and comes first. |
| Each phone's own time outside the largest cluster, grouped by equal times | Shipped first. Its test checked times against `links.csv`, and never the gaps against the positions. A row could be part of a cluster, and then the gap ran from that part to the nearest phone outside the whole: 1,358 m for 129 m. |
| Follow each cluster by where most of its phones go next | The gaps were right, but a row drifted: through a merge and a split it came to stand for other phones than it listed. The check failed in 10 of 60 generated valleys, where a steady cluster had no row, or two. |
| Know a cluster by the phones that it began with, to four fifths | Chosen. It failed in 1 of the same 60, where all phones but one were cut off at some time and the check has nothing to know the main cluster by. It makes more rows, 15 for 12 in one valley, since a cluster that doubles is a new one. |

"The largest" was wrong as well: a hamlet's cut-off ended when two phones of the town crashed. The main cluster now goes by
its phones. Each keeps its vote for 10 s after it leaves, and while there is no main cluster at all. Otherwise, after a power
cut, the first pair to link would be the main one for good.

One instant at the middle of the time said "in range, but not linked" of a plain gap, when a boat had just come by. So the row
takes five, goes with the majority on range, and of those takes the median size. The map has a frame for that instant. Its
regular frames are three minutes apart in a run of six hours, and the slider's steps 22 s, so both missed a short cut.

Looking once a second at the links that were up just then was wrong for a hub, whose turns mostly last under a second. In `hub`
it said that one phone was cut off from 31 to 239 s, while every message reached it within 22 s. Looking more often only moves
the limit, so a link that falls between two looks now counts at the second. Counting every link that was up at any time since
the last look would instead blur each real stretch, by minutes in a run that is looked at seldom. The longest stretch of `hub` is
now 47 s, after its last send.

Following every SOS and finding the stretches take 0.3 to 1.3 s more on a made-up Tidewater (6.2 to 7.5 s before, 6.6 to 8.8 s
after; three alternating runs on 8 cores of a busy machine). The page for 40,000 phones grew from 1.3 to 2.4 MB and from 0.35 to
0.5 s.

## Phones numbered from 1

An offset would have to be added in every table and every message, and one that was missed would name the wrong phone in
silence. A phantom phone 0 would leak into every mean. Instead the last phone takes place 0, so every other phone's place is
its number. A message that forgets to translate then says "phone 0", which is plainly no phone, and only for that one.

## The report in detail, at `e0e69ee6`

| term | meaning |
| --- | --- |
| cluster | Phones that links join at one instant. |
| main cluster | The one that is the largest for most of the run. It stays the main one if another outgrows it. |
| reached the main cluster | At some time, over half of that cluster's phones had the SOS. |
| everyone | The honest phones that are running at the end, or that ran for the 30 s after the send, in range or not. |
| within reach | A phone that got the SOS, or spent 40 s in one steady group with a phone that had it by the middle of that time. In the run's last 40 s, the sender counts however late it sent. A miss within reach is the mesh's doing, or a late send. A phone out of reach needs a relay. |
| could not be sent | It was refused, or its phone was crashed or frozen. |

Three times follow. That to most of the main cluster includes any wait for the sender's return. The *spread* time leaves out
all who were away or cut off. That to everyone waits for the last of them, so one phone can set it.

`report.json` has these counts under `main_cluster` and `sos`, and `sos.csv` has a row for each SOS. A promise that the run could
not have broken, such as reach in a run under 60 s, is marked as untested. The exit code goes by broken promises alone.

### Where phones were cut off

A phone is *cut off* while it is on the air and not in the main cluster. Each row is a *stretch*: one other cluster, for as long
as four fifths of it stay the same, if that is 10 s or more. The terminal has the five largest, by phones times seconds. The
page and `report.json` (`cut_off`) have up to 100.

| a row says | meaning |
| --- | --- |
| the gap to the main cluster is 802 m | Relays or a [long link](../../docs/engineer/scenarios.md#the-files) must span that distance (`main_gap_m`). A nearer phone that is cut off too is named beside it (`gap_m`). |
| In range of the main cluster, but not linked | Slots or the protocol fell short, unless nothing was sent meanwhile: phones that take turns at a hub stay away while there is no news. |
| 2 SOS waited there | Its phones had them and the main cluster had not, whenever they were sent. |
| The long link... | Why that link did not help then: it was out of service, its far end was off the air, it was never used, or it was used at other times. |

- The phones, the place and the gap are those of one typical instant of the stretch.
- Links are looked at once a second, or more seldom in a run of very many phones and hours. The first 20 s, in which the mesh
  forms, are left out.
- A link counts while both ends have it up and both phones are on the air. One that comes and goes between two looks
  counts at the second. Hostile phones join nobody.

### The map

It replays the clusters, with the main one in blue, and up to six messages spreading. Crosses mark the phones at which a promise was broken, dashed
frames the stretches, triangles hostile phones, and pale lines the first 500 long links. On [shared air](../../docs/engineer/air.md), red shading shows how full it was in each 10 s.
**Show**, beside a row, goes to its time and place, and draws its gap as a dotted line.

| to | do this |
| --- | --- |
| zoom | **+** and **−**, a double click, or the wheel with Ctrl |
| move | drag, or use the arrow keys |
| see a phone's number, role, place and violations | point at it, or tap it |

- Two clusters differ in colour if they come within radio range, or if one is among the other's four nearest.
- There are up to 121 evenly spaced frames, and one for each **Show**. A link that lives between two is not seen.
- Above 5,000 phones the map draws a sample, and no links. It adds 10 phones of each stretch, and 500 for each broken
  promise. Clusters, stretches and figures are still worked out over all phones.
- North is up, unless a long valley is turned to fit a narrow screen. An arrow shows which.
- A scenario with contacts and no positions is laid out by hops.

The page for a made-up run of 40,000 phones and 320,000 links takes 0.8 s and 2.4 MB
(`go test ./internal/lab/report -run - -bench Write -cpu 4`, on a busy 32-core AMD EPYC VM).
