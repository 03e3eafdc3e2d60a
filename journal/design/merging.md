# Merging full clusters, and taking turns

The rules below were replaced by [one planner](link-planner.md), which keeps the exact bridges and "whoever was cut off calls".

The promise is about radio range, so link caps are no excuse. A full node that hears another piece must make room. If
it has a spare link that is easy. If not, it has to split something, and every cut makes a new piece that waits. The
whole question is when to cut, and which link. All figures are from `sim`, where they do not depend on the machine.
"Failed" means a broken reach promise: no sweep below broke any other.

## First design: judge by the tree

Any stuck node cut, and it judged a link by the size of the subtree behind it.

| step | rooftops | random worlds failed |
| --- | --- | --- |
| Subtree sizes, any stuck node cuts | spread p50 21 s on seed 1, reach broken | 17 of 200 |
| Weigh a new link by its beacon's piece size | p99 21 to 28 s, and 44 s when the lone phone between two hubs was rotated like a household | |
| Adverts say which links lead to another hub | p99 19 to 25 s | |
| Beacons count the foreign phones that they hear, a lottery among gateways, and a "hopeful" bit | | 9 of 300, and then 67 of seeds 1 to 2,000 |

Sizes are garbage while labels churn, and the root sat in a household. Crowds with two slots a phone fell into a
storm that fed itself: 90 dials a second among 58 phones.

## What the 67 failures showed

I read link timelines of the phones involved. There were three causes.

- **Hubs forgot who was waiting.** A piece that is cut off keeps its label for three seconds, so its next beacon looked
  joined. With few beacons a scan, some dependants dropped out of the queue altogether.
- **Hubs kept the wrong links.** Any household somewhat larger than the smallest one kept its slot, so one slot served
  everybody else: a round of 18 s in seed 40, paid at two hubs.
- **Crowds took themselves for hubs.** "Am I its only way in?" was answered from labels. In a storm every piece has one
  phone, so the answer is always yes. Seed 659 still made about 45 dials a second among 96 phones after two minutes.

## Second design: judge by who is in range

Who is in range of whom holds still while links come and go. Each beacon names one phone that its sender hears, and
says how many it hears. A listener checks whether it hears that witness too, and so estimates their common neighbours
(`survey.go`). A pair with none is *narrow*, and so is a phone that hears only three others.

- Only cutting a narrow link makes a node a hub. A hub keeps a rota from memory, longest unserved first.
- For any other pair a cut is a lottery at each scan, with odds that fall as the crowd grows. The old lottery drew one
  deadline, and in a long storm everybody's had passed. Phones with a free slot go first, since only the other end cuts.
- The same witnesses, in a small Bloom filter, let a phone between two camps cut the link on its caller's side. Before
  that it cut its oldest link, which half the time was the only one to the other camp.

| step | seeds 1 to 2,000 failed | of those, with some cap over 2 |
| --- | --- | --- |
| First design | 67 | 28 |
| Witnesses, rota and lottery | 27 | 10 |
| Hubs claim distinct labels, and rounds are shorter | 19 | 6 |
| Narrower "narrow", and loose ends join at once | 15 | 4 |
| Full phones wait 8 s longer than loose ends | 16 | 5 |

Runs are chaotic, and a change that should not matter moves these counts by about five. The last step was kept on other
evidence: ten reruns each of seven crowd, camp and raft worlds, with thirty of seed 4, went from 33 failures in 100 to 18.
Seeds 2,001 to 4,000 were also used for tuning. Seeds 5,001 to 7,000 were run once, at the end: 21 failed.

## Bugs and wrong guesses

- **Two hubs, one label.** A hub claimed the root by taking the label plus one. Two that did so together had the same
  label, and with heartbeats less than three apart they never saw that they were split. In seed 671 a message never came.
- **Short rounds for every link** looked best in the sweep (21 failures against 28, of 308 hard worlds), and broke
  rooftops on four seeds of five, with p99 up to 30 s. In a line of hubs a message pays for a rotating backbone at each
  one. So the only way to another hub now holds until a round takes 12 s, and other links until it takes 6 s.
- **Four refusals meant a liar.** That guard against false beacons starved honest dependants for good where a third of
  dials fail. It now applies only in a crowd.
- **A gateway rotated among its own household**, because every phone behind a cut looked like a piece of its own. Only
  the phone that was cut is now called back unheard.
- **Hubs were a bit each, out of 31**, so one pair in 31 could not see each other. They are now a greatest and a least tag.
- **A mass return wasted half of its first dials.** Each phone dialled four of the few that had stayed up. Dialling two
  when most phones in range are newcomers took blackout, with a fortieth of its traffic, from 25.3 slots a phone to 21.4,
  and heal p99 from 5.0 to 3.4 s.
- No gain that I could measure, so left out: the old per-piece "hears several of yours" bits, refusing callers that jump
  a hub's queue, shorter turns, and treating a refusal as news that a phone is full.

## Where the second design ended

| caps | seeds 1 to 2,000 | seeds 5,001 to 7,000 |
| --- | --- | --- |
| all 2 | 11 | 12 |
| mixed, from 1 or 2 | 2 | 7 |
| all 3 or more | 3 | 2 |

With two slots a phone the mesh is a chain. Each break takes several seconds to show in the labels and be mended, and
a few in a row use up the deadline. Seed 4, which the tests run, passes, but its world fails 12 of 60 reruns with other
radio draws. Those with three slots or more are a burst on a slow radio (941, 1300, 5797), or several overloaded
relays that share their dependants (828, 6531). I have no argument that any of them is impossible.


## Third design: whoever was cut off calls

Over seeds 1 to 9,000 the second design failed 66 worlds, and 42 of those were among the 786 where every cap is 2.

I printed the true pieces of such worlds each second, with every dial and cut. It was not slow repair, as I had written
above. It was a storm that kept itself up: 10 to 30 pieces for minutes, in worlds with no fault at all. A full phone cut
a link in order to call, the phone that it called cut another or refused, and so each join cost up to two links.

What stops it is a quantity that is conserved. If only a phone with a free slot calls, and the phone that it calls
cuts one link to answer, the number of links never falls. The far end of the cut link now has the free slot, and calls
on. Messages cross at every step, and two free slots that meet make two pieces one. A hub's dependants are the case in
which the far end has nobody else to call. So the rota went too: they call the hub, which takes the longest unserved.
An incoming dial holds the hub's slot for half as long, and rooftops' rounds fell to about 5 s.

That needs to know, at once, whether a link is the only one between two pieces. Each end of a link outside the tree puts
the link's tag in a sum by exclusive or, and sums go up the tree. Links inside a subtree cancel, so zero means a bridge.
The phone below a bridge that breaks takes a new label at once, and both ends dial again.

| step, on the 786 two-slot worlds | failed | slowest message over 20 s |
| --- | --- | --- |
| Second design | 42 | 233 |
| Exact bridges and instant labels, alone | 45 | 200 |
| The cut-off end calls | 24 | 156 |
| A pulse on bridges every 250 ms, no redial of passers-by, tuned waits (other radio draws) | 12 | 109 |
| A phone that has just started does not claim to hear nobody, and free slots listen first | 8 | 110 |

The last bug was large in crowds. A restarted phone's first beacon said that it heard no one, which made it everybody's
sole dependant, and all its neighbours cut a link for it together.

### How it was tuned

Single worlds are too chaotic to tune on. I gave each rule a switch and each wait a scale, set all of them at random in
thousands of paired runs with fresh radio draws, and regressed a loss on them: the sixth power of spread over the deadline.
One rule's effect is then known to about 2%. Commit `4e4837f` has 40 rules with their switches. Most did nothing.

| rule | the loss without it | kept |
| --- | --- | --- |
| Quick pulses on bridges | +7% | yes |
| Beacons name the newest message, and a phone that lacks it is called first | +5% | yes |
| A phone between two crowds calls at once, and keeps a link to each | +10% and +4%, in camps | yes |
| No blind redial of a phone that was only passing | +3% | yes |
| Neighbours send each other their whole circles | +2%, and later 0 | no |
| Old acquaintances outrank strangers (four rules) | -2% to +1% | no |
| A scan filter for free slots | 0 | no, though it had been there |
| The dial that is asked first wins a crossing | +1% | no |
| A hub calls a starved dependant itself, or holds a free slot for it | -1% to +1% | no |

Wrong guesses, each of which made things worse:

- **Cut sooner for a pair that has been apart for long.** Failures went from 21 to 50 in 532 runs. Where links come and
  go, a pair can look apart at every scan while messages cross freely. That is why beacons now name a message: lacking it is
  real evidence. Odds of a cut that rise with that wait are the guard against two full pieces that stand still.
- **Listen only for free slots while dialling**, where a scan shows two beacons: 14% worse. The survey starved.
- **Trust the sum at once.** While a label spreads, one end of a link has counted it and the other has not. Hubs took their
  backbone for a loop and cut it, and rooftops' p99 was 22 to 25 s. A loop is now believed after a second.
- **Treat "not yet known to be a loop" as a bridge.** Then every phone in a merging valley thought its slots scarce, and cut real
  bridges for callers with stale labels. Flotillas split again after they had joined, and p99 went from 1.3 to 4.3 s.
- **Close a silent bridge sooner than its slack.** The regression liked it until the storms were gone, and then disliked it by 5%.

Only a timer was missing in some of the worst chains: a phone whose rest had ended waited for its next scan, 3.7 s away.

## What the third design left

With the work in [bursts.md](bursts.md), seeds 1 to 9,000 failed 20 times where they had failed 66 times. Then two sets
of 4,000 seeds that nobody had looked at were each run once, and 8 and 15 failed: one in 350, from one in 140. None of those
23 has been traced.

The search has gone flat. Of the last eight rules that I tried, one moved the loss by more than the noise. What is left
is not bad luck in easy worlds. About a dozen of 17,000 worlds failed on most radio draws when I last looked:

- Chains of 60 to 110 two-slot phones across four or five crowds, with 100 to 280 faults, or links that last a minute (3213,
  4908, 11679, 12660). Every break stops all that must cross it, and the phone between two crowds is often cut off from one.
- The same where a scan shows two to four beacons every few seconds (10910, 13947, 15306). Free slots cannot find each other.
- One hub with two slots and fifteen dependants (1098), and chains with many one-slot phones under a burst (9974).

The feasibility rule counts a break as one repair, and its plan knows the whole graph. I have no proof that any of these
worlds is impossible, and left the rule alone. The next thing that I would try is to pass free slots along links: a piece
knows where its other end is and what that end hears, and could choose cuts that bring two free slots into range.

[hard-worlds.md](hard-worlds.md) takes these failures up again.
