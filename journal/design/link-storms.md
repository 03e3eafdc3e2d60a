# Storms, blind dials and needless cuts

## The problem

The [planner](link-planner.md) left four faults. In a crowd of two-slot phones, three that returned cost up to 594 dials.
Seven of 20,039 plain worlds broke reach. `flotillas` had slowed. And single phones that waited for a link set a valley's p99.

## Method

Misses are too rare to count, so I took the worlds whose slowest message came latest *after its save*: up to 724 of some 25,000,
most of them hubs, relays and wanderers. Spread would not do, since it includes a status's wait at its origin. *Loss* is the fourth power of that time over 30 s.
Each rule had a switch. All were set at random, in 2,600 to 35,000 runs with fresh radio draws, and a rule's effect is the difference from its
world's mean. Causes came from reading each dial and close of the worst runs. The switches were not kept.

## A crowd with two slots each

The mesh is a chain, and a split mends when two free slots find each other. A call to a full phone only moves a free slot, and a
phone that is dialling shows none. So the storm needs a source of free slots, and something that keeps them apart. It had both.

| step | seeds on which `TestTwoSlotCrowdMendsAndCalms` fails |
| --- | --- |
| `7fbccfa` | 43 of 48 |
| Starvation closes neither link. It had been the source: every break starves half of the chain. | 12 of 48 |
| A full phone that many could call is seldom called, even by a small piece | 5 of 48 |
| The second slot is only for another piece; a full phone with a new label says that many hear it; no blind dials | 12 of 600 |
| No bridge is cut while a dial is under way | 4 of 600; with later changes, 13 of 800 |
| Nor soon, to call a full crowd | 2 of 800 |
| The first release, for comparison | 2 of 200 |

Two of these rules name two slots. They stay because few links may cost time, but never a storm.
Where some phone has fewer than four links, 10 of 1,108 fresh worlds now miss the deadline, where 15 did, on 39 slots a phone, not 45.

| rejected | result |
| --- | --- |
| Refuse callers that have many other ways in | 21 of 96, against 12 of 48 without, and reach broke twice |
| Never give up a dial for a caller | Loss about three times as high |
| Every phone with a new label says that many hear it, full or not | Cures the chain too, but with it `flotillas` took 2.8 s, not 2.0. After a true split the herd of callers is what is quick. |
| Start a phone's wait again when its label changes | No gain once blind dials had gone |
| A dearer first cut, 14 points and not 8 | Loss a third lower here, and +7% in hard worlds |
| Callers outbid the link that feeds a crowd | 4 of 800 in place of 13, but it needs a third rule for two slots |

## The misses in plain worlds

| worlds | cause | change |
| --- | --- | --- |
| 803901, 807462, 823428 | Moving phones, on 0.1 Mbit/s or with dials of 7 s. Slots went to phones last heard 13 scans before, whose long wait made them look the most deserving. | No blind dials, and phones in the latest scan first. Loss among 70 such worlds fell by a quarter. |
| 830769 | Four hubs with dials of 4 s, near the limit of what turns can do. It missed on about 4% of draws. | None of its own. |
| 824754 | A bridge's phone measured its radio far too low, and took only SOS. | Not membership. |
| 813715, 824100, and 700044 from before | A burst of SOS on a slow radio. No link on the way changes. | Not membership. |

With these changes and the deadlines' first version, 2 of 20,195 fresh worlds missed (seeds 1,000,001 to 1,032,000). Both are bursts of SOS on radios under 0.2 Mbit/s.

**Hubs have gone flat.** Twenty values and rules each moved the loss by under 7%, or the wrong way. Counting a dependant's wait twice gained 6 to 12% in
hard worlds, and cost `rooftops` 1.5 s and `hub` 12% more slots. A hub that leaves a refused caller to call again gained 3 to 6%, at the edge of
the noise. Holding links between hubs harder, never calling a dependant, and longer or shorter turns gained nothing. Under load, the hubs that missed
had regular turns, and sent the wrong messages in them.

## `flotillas`

In the slow seeds a sole link between two rafts broke while others were breaking nearby. The sum that marks a bridge is wrong for a moment after each break,
so the orphan kept its label for 3 s, and until then nobody had a reason to dial. On 96 seeds at 12 messages a second:

| an orphan founds a cluster after | mean spread p99 (s) |
| --- | --- |
| 3 s | 2.00 |
| 1.8 s | 1.89 |
| 1.4 s | 1.83 |

It is now 1.5 s and four round trips. A wrong guess: that a needless label is harmless, since the old one wins it back. In one valley of eight, an orphan with 2,098 phones below it
founded with the valley's own rank, and won. Its subtree had left by then, so every phone believed itself in a piece of one, and joins rose fourfold.
Orphans above 1,500 phones wait as before.

## Valleys

- **Bridges were cut for boats.** In the traces of the boats' return, every such cut was at a phone that had dials under way. With the rule against that,
  four full valleys cut none after their first 10 s, and had no false hub.
- **Boats linked to each other**, since they had the free slots. In `bluetooth-boats`, 32 seeds:

  | first links | mean heal p99 (s) | broken |
  | --- | --- | --- |
  | to whoever has room | 52.4 | 5 |
  | **to a large piece** | 50.7 | 3 |
  | a beacon flag for phones that are behind, who dial until two links lead to phones that are not | 50.3 | 2 |

  The flag costs a bit and a dial rule for a gain that 32 seeds cannot show. What remained were boats that sail out of range of every resident, and the pace of backlog.
- **The stragglers that are left**, in the two runs that I traced, hang on a single pair. Both ends dial within a tenth of a second of noticing the break, so the outage is one dial.
  To accept both of two crossed dials would shorten it, and was not built, since a pair might then hold two links for an instant.

## Strangers

Five hostile ways, on eight towns of about 750 phones of which 12% are strangers: the median SOS p99 is about 5.2 s, with or without these changes. Two runs took 22 and 26 s, where the worst without the changes took 16. In the one that I traced, a boat at the fringe heard 7 to 11 phones and had
links only to strangers. Starvation is judged only among 12 or more, so it stayed cut off until one of those links ended. That gap is older than these changes, and is still open.

## Result

Seeds 101 to 164, or to 116 for `one-pair` and 108 for the last two, whose `7fbccfa` was not run (five seeds of `town` for `04a729d`). Each cell is `04a729d`, `7fbccfa`, and now; times are means of p99. "Now" includes
that day's changes to deadlines and short cuts.

| scenario | spread (s) | heal (s) | slots a phone |
| --- | --- | --- | --- |
| `flotillas` | 1.70; 2.00; 1.69 | | 9.5; 9.0; 7.8 |
| `one-pair` | 0.47; 0.50; 0.56 | | 8.9; 9.0; 7.2 |
| `leipzig` | 2.20; 2.27; 2.36 | 4.3; 4.3; 4.4 | 6.4; 7.0; 6.9 |
| `rooftops` | 19.2; 16.4; 16.5 | | 31.6; 22.9; 22.9 |
| `hub` | broken; 20.9; 20.9, at worst 23.8 | | 199; 125; 125 |
| `town` | 1.01; -; 1.03 | 7.6; -; 6.7 | 11.6; -; 10.3 |
| `blackout` | 5.61; -; 6.33 | 4.8; -; 6.0 | 21.2; -; 19.2 |

`blackout` and `leipzig` are still worse than the first release, and I have not traced either. At `8760dc1`, with the finished work on bursts, none of 20,117
fresh plain worlds with four or more links missed (seeds 1,400,001 to 1,432,000), and the two-slot crowd failed on 2 of 600 fresh seeds.
