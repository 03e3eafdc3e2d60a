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

## What is left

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
