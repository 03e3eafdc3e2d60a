# Strangers

## How to build one

A stranger could be a node written afresh, or the real one with its port tapped. I tapped it: the wrapper
splits the streams into records, and each way is a list of small tricks on those. The advert and the beacon
changed three times that afternoon, and the strangers needed one line. The judge needed little more: a stranger
counts as switched off, which already means "owed nothing, and no way through".

Most figures below are SOS spread p99 on 500 phones along 1.5 km at 50 messages a second, with 5% strangers.
The honest figure is 0.5 s. A run takes 6 s, against 9 minutes for the town.

## Round one: what the first protocol believed

Nothing forged got through, and nothing crashed. The damage came from believing neighbours.

| way | before | after | cause, and fix |
| --- | --- | --- | --- |
| drip | 24.8 s, reach broken | 0.9 | A faked 3 s round trip bought 48 s of patience, and one served message halved the distrust. Now the median round trip is used, and distrust ends with time. |
| lure | 7.6 | 1.9 | Every hop became a pull, whose wait included the waits before it. Now the messages graft. |
| outbeat | 7.4 | 1.4 | The same. |
| evict | 3.2 | 0.7 | Any caller could cost a link every 200 ms, and bans did not stop callers. |
| foreign | 11.3 | 26.1, reach broken | Worse: see below. |

## Round two: false beacons

The same change had taught phones to cut a link for a piece that has no other way in. A beacon can claim that.

My first guess was that phones closed too many spare links, so I put those on a budget and banned any
neighbour whose beacon and adverts disagreed. Slots fell from 101 to 45, and p99 stayed at 22 s. Printing one
late phone's links each second showed why. It had 93 neighbours and 5 of them strangers, and spent 20 s with
every slot dialling one of the 5. The budget applied only while it had a spare link, and it had none left.

What worked was to ask whether the phone is in a crowd. One that hears 12 phones of its own piece gives one
slot at a time to merging. Over three seeds, foreign went from 26-30 s to 0.7-1.5 s, and usurp from 4-9 s to 0.9 s.

The ban on two-faced beacons was dropped. I replaced it with a panic and ran 150 honest worlds, and it fired in
one, while labels were still changing. Without it foreign is 1.0-3.4 s. A minute's ban on an honest sole
neighbour is worse than that. The other new rules got the same check, and did not fire.

## Round three: the town

The small valley hid a case. In the town, lure gave 14.4 s. Returning boats took a phone's last honest link as
spare, since its parent was a stranger and the tree did not need the link. Heartbeats kept coming, so it
waited ten seconds to dial. Silence alone cannot be the sign, or every phone would dial when a peak ends. Silence
that begins when a link ends can. With that, lure was 3.9 s, and foreign went from 11.2 to 6.0 s.

Teasers were banned for sending nothing in 5 s, which took them from 7-12 s to 0.7-4 s. Drippers send one
message a second, and came back at 8-17 s. The ban is now for sending under a quarter of what was asked, and too
little for a busy radio to explain: 1-2 s over four seeds.

## Spam

Fairness between keys fails because a busy honest crew sends more under one key than the flooder does under each
of 1,000. Fairness between links ends at the first hop, after which the honest SOS shares the flood's link, and
waits a round of 1,000 at each bottleneck. I thought about serving first the keys with nothing queued, and did
not build it: a flooder that never repeats a key defeats it.

What was built marks the flooder's link, and lets the mark travel as the message's age.

| SOS p99 | fair queues alone | marked at a quarter of the radio | at 0.35, with a longer memory |
| --- | --- | --- | --- |
| 2 KB spam, 150 phones | 4.9 s | 2.3 | 3.7 |
| 1-byte spam, 60 phones | 6.8 s | 1.5 | 1.6 |

The last was chosen. Honest SOS take about 14% of a Bluetooth radio at the peak, and a link that is marked by a
burst would stay marked. At 0.35 the mark was never set in two runs of that scenario.

## Round four: the last three misses

The town was less kind than the valley again. Before the last ban, drip broke reach there, at 37 s. With it the
promises hold, but drip is 14.2 s, tease 10.4 s and usurp-quit 11.4 s, against an aim of 10. I did not trace
those three. The ban takes 4 to 8 s to fall, and a town phone hears about 12 strangers, so a new one can take each
freed slot: that is my guess for the first two. The valley is good for finding a cause, and no proof of a fix.

The guess was mostly wrong. On a later build the three were 8.6, 7.6 and 8.5 s with no change aimed at them, and
`spread.csv` showed that three phones were last for the 40 slowest SOS under drip. I printed every phone's links
each second. The stalled phones that I read had an honest neighbour, and did not ask it. Most of their links
were strangers: 3 of 4, 3 of 5, 4 of 6, 2 of 3. So the median round trip, which round one had made the defence,
was the faked 3 s, and each stranger in turn got 6 s to serve a pull, or 12 s if it dripped.

| option | result |
| --- | --- |
| Go by the least round trip everywhere | Not built. It changes every honest wait, and one fast lie would shorten them all. |
| Make the ban a ban | Not built. Reading the code showed that it only ever hung up, though the docs said a minute. A real one could cut off an honest sole neighbour, and the stalls came before it falls. The docs were corrected. |
| Hold a link to the least round trip only while it has served under a quarter of its pulls | Chosen. Drip 8.6 to 4.4 s, tease 7.6 to 3.6 s. The honest village and Bluetooth records stayed the same, byte for byte. |

## What was left

Usurp-quit has another cause. Its three slowest phones had lost every honest link, dialled two to four times
a second, and got only strangers for 7 or 8 s. Why the honest dials failed is not traced. A fix would change how
honest phones merge, so it was left. All town figures are of one seed.

## Round five: false children

After membership was rewritten I wrote three ways aimed at its new fields. Two did nothing (`bait` 0.6 s and
`turncoat` 2.2 s on the valley). The third, `dangle`, claims that each of 16 links is a bridge, and broke reach
1,010 times, with an SOS p99 of 53 s. I blamed the new sum of exits, and was wrong: the child flag alone gave 59 s,
and 16 slots without it 0.9 s. A child's link is never spare, so honest links come and go while the strangers' stay,
until a phone with four slots has nobody else.

| option | result |
| --- | --- |
| Disbelieve a child that is nearer the root than its parent | Not built. It fits this liar, and one more lie defeats it. |
| Cut a third child now and then | Not built. Honest trunks would pay for it all the time. |
| Let hunger close a link | Not built. It needs a link to end under traffic, so it misses a phone that was surrounded first. |
| Watch the marks in beacons, and swap a link when they move on and nothing comes | Chosen. Valley seeds 1 to 3: kept, 6.3, 6.5 and 10.6 s. |

The first version dialled only phones whose marks the node lacked. In a quiet mesh those are the liars, so the defence
would have been a new way to surround a phone. It now draws among all, and wants a third of the marks to agree. Counting
that third among all beacons failed on two seeds of three, since a phone with two children shows no mark.

The town was less kind than the valley once more. On seed 31 a phone was surrounded 5 s before the traffic ended. The
marks stood still, it stopped trying, and reach broke 913 times. Trying on for 30 s kept reach there, with an SOS p99
of 22 s, and cost 15.6 slots a phone against 14.6 when half of 300 honest phones returned to a silent mesh. Why the
escape takes so long is not traced. My guess is that the phones with room are mostly the strangers.

On the town, `usurp-again` gave 7.0 s with seed 30, some commits earlier, and 10.5 s with seed 31. That is not traced either.

## Round six: tracing the escape

The guess was wrong again. I printed each slow phone's links and the state of its escape every second. Once a
phone dialled, it was usually fed in 2 or 3 s. The time went before that.

- **Dangle.** A sign needed two beacons of one phone, with different marks. A town phone hears hundreds, remembers 48, and
  filters every other scan, and a quarter of the beacons carry a mark. Phone 949 lacked every mark that it heard for 13 s
  before it had three signs. When it did cut a false child, merging took the link for a bridge and dialled it again.
- **Usurp-again.** Phone 2205 had taken a stranger's label, so all 46 phones around it were "another piece". It was
  therefore not in a crowd, which turned off both the escape and the limit on merging. It dialled two more strangers, and waited 11 s.
- **Usurp-quit.** The same loss of the crowd. Phones closed their honest links to dial five or six strangers at once.
- **Full and garbage.** Only boats refused, in the 20 s after their return. Neighbours that were catching up
  pushed them messages under 30 s old, which counted as fresh traffic: 0.16 of the radio against the town's 0.05. That made the lie plausible.

A town run under dangle takes 14 core-minutes, and the same town at 25 messages a second takes 3 and has the same causes.
"Slow" below is that town, with seeds 31 to 33 unless stated.

| option | result, as SOS p99 |
| --- | --- |
| As it was | Slow dangle 21.5 and 18.5 s (two seeds). |
| Judge by a scan's marks, whatever their labels, and dial three phones by lot | Slow dangle 5.9, 5.9 and 6.6 s. Town 31 usurp-again 2.7 s, with the next row. Chosen. |
| Also take no heartbeat from a child | 6.2 and 5.1 s (31, 33). Phones went stale, and then took the child's label instead. |
| Nor a label | 4.1 and 3.8 s. Chosen. Surrounded phones now lose the heartbeat and leave before there is any traffic. A liar that is a child on some links and a parent on others gets past this, and meets the row above. |
| Keep some slots for phones that the node chose | Not built. Many of the strangers' links in the traces were the victim's own dials, since strangers beckon and merging calls them. |
| Give up a link that has never brought a message | Not built. An honest leaf brings none either, and before the traffic starts nobody has. |
| Two slots for merging among other labels | Slow usurp-quit, seed 34, 5.9 to 3.3 s. Chosen. |
| Count toward a full mesh only messages younger than their link | Town 31: 34 refusals to none under full, and 1 to none under garbage. Chosen. |

The test for a stall after a link ends moved from the core into the same mechanism. It still dials only on free slots,
since it cannot tell a loss from the end of the traffic. A phone's own messages no longer count as being fed. They had
kept a busy sender surrounded for as long as it sent.

### What it cost honest meshes, at first

Marks that stand still now count, so that a single SOS is enough. That had two false alarms.

- A phone that restarted or was wiped did not remember the message that the beacons named, and made 13 or 14 dials.
  It now looks among the latest keys on its disk before it believes a mark.
- Catch-up ends with the oldest message, so returners all named one that nobody remembered. When half of 400 phones returned
  to a silent mesh, slots a phone went from 14 to 19. Naming the latest message of a catch-up gave 10.6, so the old escape had been firing there too.

The first version also gave up dials and calls that were under way. After a blackout those are most of a phone's slots, so it
now leaves every slot alone until it has had time to bring something. On 19 seeds of a short blackout at 30 messages a second,
the median spread p99 was 5.8 s before and after. The worst was 8.4 s before and 11.1 s after. That phone was left with one neighbour in
range, so none of these rules applied to it.

### On seeds that were not used for tuning

| way | town seeds 101, 102, 103 (s) |
| --- | --- |
| dangle | 3.8, 4.1, 3.7 |
| usurp-again | 3.2, 1.8, 2.7 |
| usurp-quit | 4.2, 3.7, 3.9 |
| full | 1.6, 0.9, and nothing refused |

Random worlds 1 to 2,600 had 7 failures before and 6 after. Phones under dangle are still surrounded often, and cost 29 slots
each. What is left of the delay is a scan and a dial.

At `0f8c505` all 25 ways ran on town seed 61. Each kept every promise and refused nothing, and the slowest SOS p99 was 5.7 s, under `tease`.

At `40ded53d`, every way but spam ran once on the valley below. Each kept every promise and refused nothing. SOS p99 was at most 1.0 s, except under `outbeat` (3.0), `lure` (1.8), `dangle` (3.4), `turncoat` (1.5), `barge` (2.3).

## Every way, measured at `8760dc1`

These runs are from before the controller for shared air, and the present admission.

With 5% of the phones misbehaving, in virtual time. The valley is `scenario new valley --phones 500 --length 1.5 --rate 50
--duration 100`, and the town is `scenario new town --preset town`, both with seed 1, at commit `8760dc1`. Each figure is one run, and
is set by the unluckiest few phones, so other seeds differ by seconds. With no strangers the valley has an SOS spread p99 of 0.5 s and
9 slots a phone. Every run kept every promise.

| way | what it does | valley: SOS p99 (s) | slots | airtime ratio | town: SOS p99 (s) |
| --- | --- | --- | --- | --- | --- |
| `alter` | Flips a bit in all that it relays. | 0.8 | 22 | 1.9 | 2.3 |
| `forge` | Races each message with a badly signed copy. | 2.0 | 13 | 1.7 | 1.7 |
| `replay` | Fills its radio with real, old messages. | 0.6 | 8 | 1.7 | 1.4 |
| `garbage` | Sends noise on its links and in its beacon. | 0.6 | 32 | 1.7 | 1.6 |
| `backdate` | Lies about how long messages have waited. | 1.0 | 13 | 1.5 | 6.6 |
| `swallow` | Looks sound, and relays nothing. | 0.7 | 8 | 1.8 | 4.7 |
| `tease` | Announces first, looks slow, and never serves. | 0.9 | 8 | 1.9 | 2.3 |
| `drip` | The same, but serves one message a second. | 0.8 | 8 | 1.9 | 2.5 |
| `boast` | Claims to have everything, and keys that do not exist. | 0.7 | 9 | 2.0 | 2.5 |
| `leech` | Claims a vast subtree, and asks for the same messages for ever. | 0.6 | 30 | 9.0 | 1.8 |
| `usurp` | Claims the highest rank as root, and swallows. | 0.7 | 33 | 1.7 | 2.4 |
| `usurp-again` | The same, with a greater label every second. | 0.8 | 35 | 2.1 | 2.8 |
| `usurp-quit` | The same, but stops beating, every 8 s. | 1.0 | 35 | 1.8 | 3.1 |
| `outbeat` | Runs ahead of the real root's heartbeat, and swallows. | 3.3 | 10 | 2.0 | 6.5 |
| `lure` | Claims to be next to the root, and swallows. | 1.8 | 13 | 2.0 | 5.7 |
| `turncoat` | The same, and then leads its children through ten labels a second. | 1.5 | 29 | 2.2 | 2.6 |
| `dangle` | Takes 16 slots, claims to be each neighbour's child, and swallows. | 1.7 | 32 | 2.9 | 3.1 |
| `foreign` | Has the beacon of a new cluster every 5 s, and swallows. | 0.8 | 33 | 1.8 | 5.1 |
| `mirage` | Has such a beacon, and refuses every dial. | 0.6 | 33 | 1.6 | 1.6 |
| `bait` | Has the beacon of a full hub with a message that all lack, and refuses every dial. | 0.5 | 33 | 1.6 | 3.0 |
| `evict` | Calls full phones and hangs up, on 16 slots. | 2.7 | 50 | 1.9 | 2.6 |
| `barge` | The same, as a hub of another cluster with ever new ids, at phones with no room too. | 0.6 | 53 | 1.9 | 2.5 |
| `barge-stay` | Calls likewise, and stays as a false child that swallows. | 4.6 | 36 | 2.7 | 8.2 |
| `full` | Claims that the mesh is full. | 0.7 | 12 | 2.0 | 1.0 |
| `pose` | Copies others' beacons and adverts, and swallows. | 0.8 | 11 | 1.8 | 3.6 |
| `squat` | Takes 16 slots, and is silent. | 0.6 | 33 | 1.6 | 2.9 |
| `squat-pulse` | The same, but keeps its links alive. | 2.6 | 23 | 1.6 | 5.4 |

Status suffers more than SOS. In the town, `full` had 532 of 11,882 sends refused and `dangle` 220, and no other way any. Over all
messages, the wait before the save included, spread p99 was 28 s under `full`, 13 to 16 s under `tease`, `drip` and `dangle`, and otherwise under 10 s.

### Spam

From 30 s on, one phone fills its radio with well-signed SOS under 1,000 keys, different on each link. Near
and far are honest SOS sent within 200 m of it, and over 1 km away. The time is to the last phone.

| way | scenario | SOS p99 (s) | near | far | status refused |
| --- | --- | --- | --- | --- | --- |
| `spam:1`, 2 KB bodies | the town's first 72 s | 7.2 | 9.7 | 9.8 | 0 |
| `spam-small:1`, 1-byte bodies | `--phones 60 --length 1 --rate 20 --duration 70 --boats 0` | 1.6 | 0.6 | none that far | 0 |

Both runs kept every promise, with its 30 s deadline. Only messages saved in the flood's
first 10 to 12 s are judged and measured, and a longer flood is not.

## The defences and their gaps in detail, at `e0e69ee6`

### What is defended

- **Forged or altered messages** are never stored, relayed or handed over. Replayed ones are duplicates.
- **A phone that breaks the protocol** is refused for a minute.
- **A phone that offers messages and does not send them** is soon passed over, however slow it claims to be, while
  one neighbour is honest. Its link then counts for nothing, and is the first to go. Only a hub believes a dependant's round trip,
  of up to 3 s, and so waits longer for it.
- **A lying root or parent** costs time, not messages. Announcements and pulls go round it, and a link that
  keeps being pulled from becomes eager. A neighbour that says it is a child is never taken as a parent.
- **Neighbours that bring nothing** are left. In a crowd, when two thirds of the beacons name messages that a phone
  lacks and none comes, it gives up its oldest links, but for its parent, and dials three phones drawn by lot. One message is enough, and
  the escape takes 3 to 6 s. Among few, and for a phone's own message, one beacon is enough while nothing comes: a phone that for 10 s names a message which the node lacks,
  or shows that it lacks the node's own, counts as another piece. That escape takes 11 to 20 s, and gives a liar only what a false label does.
- **Lying beacons and callers** are held to the [dial budget](../../docs/engineer/protocol.md#membership). In a crowd they cost a phone
  about ten dials or spare links at once, and then a dial in 9 s and a spare link in 3 s.
- **Posing as another phone** does not cost that phone its link. An id that is not proven counts for 10 s.
- **A false report that the mesh is full** cannot push the traffic below [a fiftieth of a typical radio](../../docs/promises.md#a-slow-radio), and never holds up an SOS.
- **A flood of SOS** is marked by the flooder's neighbours, so other SOS pass it everywhere else. The mark costs a message nothing but that.
- **Bad bytes** meet [stated limits](../../docs/engineer/wire.md), bounded queues, and fuzz tests of each parser and of a whole node.

### What is not

- **Jamming**, of the radio or of one neighbour's airtime. The simulator does not model interference.
- **Being surrounded.** A phone whose neighbours are all hostile gets nothing until it leaves them. It does not
  try if it meets honest phones only once the last message is 20 s old, or if strangers let a trickle through: with 12% strangers, a boat at a town's fringe waited 22 s, until a link ended. A beacon names a message by 16 bits, so
  up to 7% of single messages look like one that it has, and wait for the next. They can also make it report that it has
  caught up. Any neighbour can falsely say that it has kept a message, which then shows as passed.
- **A false report that the mesh is full, under traffic.** Above that fiftieth, about 80 messages a second of the town's sizes,
  one liar can have status held back and refused.
- **False ages.** No signature covers how long a message has waited, so a relay can slow an SOS by calling it old: see `backdate` below.
- **False names and false calls.** A signature proves only that two messages share a key, and keys are free.
- **Secrecy.** Every message is public to the mesh, and kept. A beacon's id does not change with the
  radio's address, so anyone can follow a phone.
- **A long flood of spam.** On a slow radio, honest SOS near a flooder with many links can be late. In a mesh of over 250 phones, they may not arrive while it lasts (`journal/bugs/sos-under-spam.md`).
- **Spam's other costs.** Every phone stores and is handed all of it, and a full one gives up older messages for it. Status is refused
  while it lasts. A flooder that stays under a third of the radio is not marked. Spam about the flooder's own call [is kept with it](../../docs/engineer/storage.md#a-full-disk),
  so a full phone rewrites it up to 16 times, and loses its lot of old history first.
- **A false want of room.** A neighbour that says that it is full may ask for the same messages for ever, as an honest relay has to.
- **False need.** A neighbour that says it lacks thousands of messages gets most of the turns at a slow radio. A fresh SOS waits for no turn. What this costs status has not been measured.
- **Lies about absent messages.** A neighbour can name keys that no message has. They spread like real ones, and keep nodes saying that they lack something. Those with future times get a quarter of
  [the memory](../../docs/engineer/storage.md#when-the-memory-is-full), and others can push older real keys out of it. It can also claim a queue or a failed disk, to the same end.
- **False calls for old messages, and false notices.** Made-up calls and searches take up to a tenth of each link between full phones. False echoes can crowd out the true sources, and so delay old messages that have to come through full phones.
  Made-up notices take at most an eighth of a full phone's room. On a phone that does not trust the desk, many keys can push out its orders.
- **A program on a shelter's Wi-Fi.** [Rations](../../docs/developer/api.md#roles) go by network address, so one that takes many gets many. With the node's own certificate it can also pose as the laptop.
- **False addresses.** The simulated radio gives true ones, so posing was tested only as copying beacons and
  adverts. [The LAN radio](../../docs/county/lan.md) ties an address to a key. A phone that keeps changing its address escapes its
  bans. One that relays a whole link between two phones passes both proofs, and can keep them from linking directly.
  Neither is measured.
- **Battery.** Strangers can keep their neighbours dialling, or sending: see the slots and airtime below.
- **Strangers that work together** are not measured, and more than 5% of them only in small towns (`journal/design/link-storms.md`).

## The ways

| way | what it does |
| --- | --- |
| `alter`, `forge`, `replay`, `garbage` | Flips bits, sends badly signed copies, repeats old messages, or sends noise. |
| `backdate`, `full`, `boast` | Lies about messages' ages, a full mesh, or what it holds. |
| `swallow`, `tease`, `drip` | Relays nothing, announces and never serves, or serves one message a second. |
| `leech` | Asks for the same messages for ever. |
| `usurp`, `usurp-again`, `usurp-quit`, `outbeat` | Claims to be the tree's root: steadily, anew each second, on and off, or by running ahead of the real one. |
| `lure`, `turncoat`, `dangle` | Claims to be next to the root, leads its children through false trees, or claims to be everyone's child. |
| `foreign`, `mirage`, `bait`, `pose` | Has the beacon of a new cluster (`mirage` then refuses dials), of a hub with news, or of another phone. |
| `evict`, `barge`, `barge-stay` | Dials phones that have no free slot, so that they close a link. |
| `squat`, `squat-pulse` | Takes 16 links and is silent, or only keeps them alive. |
| `spam`, `spam-small` | Fills its radio with SOS of 2 KB, or of 1 byte, under 1,000 keys. |
| `spam-few` | The same with SOS of 2 KB, under four keys. |
