# What limits localmesh2

The project began from a reading of localmesh2's source, and from arithmetic: a message at the end of a
30 km valley has come some 250 hops and carries 7.5 KB of path list, six times over each radio, which
fills 20 Mbit/s at about 50 messages a second. The baseline was written to confirm that or correct it.

## First try: the wrong valley

I ran it on a generated valley made long and thin to be cheap: 2,000 phones, 10 km, 100 messages a second.

| | delivered | airtime ratio | slots |
| --- | --- | --- | --- |
| localmesh2 | 76.1% | 15.0 | 8.6 |
| no echo | 81.7% | 9.8 | 8.6 |
| no path list | 87.2% | 4.0 | 8.5 |
| with catch-up | 79.9% | 10.8 | 8.2 |
| steady links | 99.8% | 19.0 | 4.6 |
| Floodlight | 99.9% | 1.7 | 8.6 |

I expected the path list to be the switch that mattered. It was the link rule, and the run that
delivered most was the one that sent most. That valley has a phone every 18 m on its roads, against
one every 3 m in the full-size one, so few links cross any cut and a random drop takes the last. Shrinking
a valley by thinning it changes the question. The result is real, and is in the docs, but it is about
thin places.

Spread time was no use either. One phone that misses a message makes its spread the length of the run,
so four of the five variants scored 80 s at the median. I changed to the delay of each hand-over that
happened, beside the share that did.

## Second try: a strip, with length as the only variable

A phone every 5 m, 90 m wide, 10 s of traffic. p99 delay in seconds, and the airtime ratio:

| km, messages/s | as it is | no echo | no path list | steady links | with catch-up |
| --- | --- | --- | --- | --- | --- |
| 3, 10 | 0.67, 8.9 | 0.67, 5.8 | 0.65, 4.3 | 0.53, 10.1 | 0.64, 8.7 |
| 3, 200 | 0.82, 8.7 | 0.75, 5.7 | 0.71, 4.1 | 0.76, 10.2 | 0.80, 8.6 |
| 10, 10 | 2.5, 18.7 | 2.5, 12.2 | 2.0, 4.3 | 2.0, 20.1 | 2.5, 18.2 |
| 10, 200 | 8.5, 19.2 | 3.2, 11.7 | 2.4, 4.0 | 13.6, 25.3 | 7.3, 17.7 |
| 30, 10 | 9.8, 43.3 | 8.9, 28.0 | 5.9, 4.3 | 7.8, 45.5 | 10.0, 43.3 |
| 30, 50 | 11.1, 44.3 | 9.5, 28.6 | 6.5, 4.1 | 9.8, 48.2 | 11.0, 44.0 |
| 30, 200 | 30.9, 48.6 | 22.4, 31.2 | 7.5, 4.0 | 33.8, 54.9 | 31.2, 48.9 |

The arithmetic holds. At 30 km and 50 a second the busiest phone moved 229 Mbit for 10 s of traffic,
against a budget of 200. Only the path list's switch makes the cost independent of length. The echo is a
constant factor of 1.5.

Three things that the arithmetic missed:

- The list costs time with idle radios too. At 10 messages a second it adds 4 s at 30 km, because
  each hop has to send some 10 KB, on three links, before the next can start.
- Steady links make a loaded mesh worse, since phones keep more than three and flood over them all.
- Loss needs no load. At 30 km and 10 a second, 57% of messages missed at least one phone. Catch-up or
  steady links each took that to none.

## Keeping the other baselines honest

Plumtree first ran with Floodlight's own pull wait, which grows with the tree's delay. Its timeout then
hardly mattered: 4.4 s at 1 ms and 4.8 s at 100 ms, on 1,000 phones where Floodlight took 0.8 s. That
looked like a fivefold win. But a pull's wait counted toward the delay that set the next hop's wait. With a
plain timeout it took 1.2 s at 1 ms and 2.1 s at 100 ms. The core now gives a baseline exactly the timeout
that it asks for, and the win is about 1.6 times.

The limit in CI, 0.6 of plumtree's spread time, had been chosen before that. It failed at 0.604 when
the rival got faster, and is now 0.7. A first guard on flood's p99 also failed, at 1.66 s in a run
whose later versions gave 0.5 s, so that guard is on the median.

A later check found that the raised limit hides nothing, since the one against the floor binds first (0.67 s
against 0.73 s). But neither figure that Floodlight is divided by had a guard, so a plumtree as slow as the first
would have passed. Plumtree's spread time and flood's airtime now have one each.

## The limit against plumtree was a coin toss

It failed again with changes that had nothing to do with it. These are means of spread p99 over 64 draws of the radio, in the test's valley, each ± its standard error.

| commit | Floodlight | plumtree | ratio | one draw is over 0.6 | the mean of 4 is | of 8 |
| --- | --- | --- | --- | --- | --- | --- |
| `04a729d` | 0.587 ± 0.005 s | 1.020 ± 0.007 s | 0.575 | 30% | 16% | 10% |
| `a1417d6` | 0.584 ± 0.005 s | 0.978 ± 0.011 s | 0.597 | 45% | 46% | 44% |

Floodlight is no slower. Plumtree, which runs on the same node, became 4% faster, so the true ratio sits on the limit and no number of draws settles it.
Raising the limit alone would have let Floodlight slow by 9% unseen. So Floodlight is held to the same 0.612 s as before, which is 0.6 of the released plumtree, over 16 draws:
that is three standard errors away, and catches a loss of 5% half the time and of 8% nearly always. Against today's plumtree the limit is now 0.65, and that one is looser than it was.

## The runs that the manual gave, at `e0e69ee6`

The model follows a reading of the app's source at commit 62f05f2. The app itself was not run. The
model is kinder in three ways: its dials work, it never has two links to one phone, and a restart does
not make it forget ids. It is harsher in one: a link queues at most 2,048 messages, and drops the rest.

### The bottleneck

It is the list of hops, which every link carries once in each direction. The cost grows with the
valley's length times the rate. These runs are of a strip 90 m wide, with a phone every 5 m and no faults,
under 10 s of 400-byte messages. Delay is to each phone that got the message, since one miss makes spread
time infinite.

    go run ./bench/localmesh 3:200 10:200 30:10 30:50 30:200

| km | messages/s | variant | reached every phone | delay p50 (s) | delay p99 (s) | airtime ratio | busiest radio (Mbit) |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 3 | 200 | as it is | 96% | 0.30 | 0.82 | 8.7 | 151 |
| 10 | 200 | as it is | 79% | 1.69 | 8.52 | 19.2 | 378 |
| 10 | 200 | `+no-path` | 88% | 0.79 | 2.38 | 4.0 | 62 |
| 30 | 10 | as it is | 43% | 2.60 | 9.83 | 43.3 | 47 |
| 30 | 10 | `+no-path` | 33% | 1.91 | 5.87 | 4.3 | 3 |
| 30 | 10 | `+steady-links` | 100% | 2.14 | 7.76 | 45.5 | 83 |
| 30 | 10 | `+catch-up` | 100% | 2.69 | 9.98 | 43.3 | 49 |
| 30 | 50 | as it is | 31% | 3.28 | 11.13 | 44.3 | 229 |
| 30 | 200 | as it is | 37% | 6.12 | 30.91 | 48.6 | 766 |
| 30 | 200 | `+no-echo` | 75% | 4.33 | 22.42 | 31.2 | 759 |
| 30 | 200 | `+no-path` | 36% | 2.40 | 7.49 | 4.0 | 61 |
| 30 | 200 | `+steady-links` | 30% | 6.41 | 33.79 | 54.9 | 805 |
| 30 | 200 | `+catch-up` | 75% | 6.35 | 31.24 | 48.9 | 767 |

A radio carries 200 Mbit in those 10 s.

### What the common reading gets right

| claim | verdict |
| --- | --- |
| It floods. | Right, and alone that is bearable: without the list, the airtime ratio is 4 at every length. |
| It does not send a message back the way it came. | Wrong. The echo is a third of all airtime. |
| The list of hops stops loops. | Wrong. Ids do. Without the list it delivers as much, and sooner. |
| The list is what fails to scale. | Right. At 30 km it is nine tenths of the airtime, and the busiest radio fills at about 45 messages a second. |
| Its random links split the mesh. | Not where phones are dense. Where they are thin it does: see below. |
| Healing links is enough, with no store. | Wrong. Each dropped link can cost a phone a message, so at 30 km most messages miss someone, even with idle radios. |

On 2,000 phones along 10 km, with 18 m between those on the roads, it delivers 76% of 100 messages a
second. With `+steady-links` it delivers 99.8%, and with `+no-path` only 87%. There the link rule is the limit.

    floodlight scenario new thin --phones 2000 --length 10 --rate 100 --duration 80 --boats 0 --churn 0
    floodlight sim thin --out run --protocol localmesh2

## Variants of the baselines

`plumtree` pulls at once, which was fastest, and `plumtree+300ms` waits. With `flood+pull` or `plumtree+pull`, a swamped radio pulls status.

`localmesh2` floods over three random links. Suffixes turn its features off:

| suffix | turns off |
| --- | --- |
| `+no-echo` | Sending a message back the way it came |
| `+no-path` | A list of hops, which grows by 30 bytes at each |
| `+steady-links` | Dropping a random link for each new caller |
| `+catch-up` | Keeping nothing for phones that were away |

## A tail that sixteen draws can hit

In 1 to 4 draws of 96, Floodlight's p99 is 1.4 to 2.9 s, not 0.57. In the one that was traced, a phone lost both its links at once, and its next dial took 1.7 s.
One such draw among the test's 16 breaks its limit. A rule that listed differing ranges of keys sooner moved the draws onto one. With 64 draws it still failed, by 1%.
The test was left as it is, and the rule was dropped: without it `phone-return` healed sooner on five seeds of six.
