# Boats that hang on one gateway

## The problem

At `ef031cd`, 4 of 21 seeds of `bluetooth-boats` broke reach: healing took 61 to 68 s, where 60 s is allowed. In each, three to five boats had
few or no phones of the shore in range, and got everything through one other boat. Counting the hand-overs of each phone in five-second steps showed three causes.

- A shore phone gave its links equal turns. A boat with five neighbours got 200 messages a second and was done in 20 s, while the gateway got 5 to 40 from each of its one or two.
- A boat asked each link for enough to fill its whole radio. Much then waited at a busy neighbour, that an idle one could have sent.
- Old SOS were pushed along the tree to boats that were already pulling them.

The roofline for such a group is one copy into the gateway and one out: 37 to 42 s.

## Options

These are heal p99 in seconds, on the four seeds that missed. A run is chaotic: any change moves a seed by about 5 s, so only the rows' means say much.

| change | 7,309 | 1,804 | 1,805 | 1,818 | mean |
| --- | --- | --- | --- | --- | --- |
| None | 62.6 | 66.1 | 60.8 | 67.9 | 64.4 |
| Ask for old messages in a random order, in a hurry | 66.0 | 63.0 | 61.1 | 72.2 | 65.6 |
| That, and no pushes of old SOS to a puller | 62.3 | 65.8 | 58.9 | 70.1 | 64.3 |
| Those, and a smaller window | 52.2 | 65.4 | 56.0 | 63.4 | 59.3 |
| Turns in proportion to need | 57.1 | 55.9 | 67.7 | 65.9 | 61.7 |
| Turns by its square, with more frames | 55.6 | 56.4 | 55.9 | 59.5 | 56.9 |
| All, with every old message in a random order | 52.6 | 49.2 | 53.8 | 52.0 | 51.9 |
| All but the random order | 49.2 | 54.4 | 57.9 | 50.6 | 53.0 |
| All but the frames | 52.3 | 56.3 | 57.7 | 57.4 | 55.9 |
| All but the smaller window | 53.8 | 63.2 | 49.9 | 57.5 | 56.1 |
| All but the rule for old SOS | 56.9 | 57.8 | 54.0 | 59.4 | 57.0 |

The random order went: it gains a second, and a phone that fills would no longer get the newest first. A flat window of one radio's worth slowed
the filling of an empty node from one neighbour, so the links divide the old window instead.

What stayed, on 41 seeds (7,309, and twenty each from 1,801 and 2,401), missed once where the code before missed four times. On the twenty of those that had not been looked at,
mean heal p99 went from 49.1 to 46.4 s. Five hard families of random worlds (2,215 of them) missed on the same six seeds before and after.

## What did not help

Seeds 1,818 and 2,506 still missed. There the gateway had lost its links to the shore early, and a link that the tree does not use is the first to go for any caller. So we tried to keep such links.

| change | seeds | mean heal p99 | against | misses |
| --- | --- | --- | --- | --- |
| A link to a neighbour that lacks 300 messages is worth a tree link | 120 new | 44.8 s | 44.8 s | 2 against 3 |
| The same if the two ends' lacks differ by 300 | 12 hard | 54.6 s | 56.6 s | 3 against 3 |
| The same if only one end has been away | 12 hard | 55.5 s | 56.6 s | 3 against 3 |
| A phone that is short of time dials for more links | 16 hard | 50.7 s | 50.6 s | not counted |

**Wrong guess:** the first looked like a cure on 16 hard seeds, with no run over 58 s. Seeds that are chosen for being bad improve under any change. On new ones it gained nothing.
Commit `573e9a3` has all four behind switches.

A few seeds in a hundred still miss. A group two boats away from the shore needs its gateway fed at nearly its whole rate for 40 s of the 60, and nothing tells the shore which boat that is.

## The same on Wi-Fi

`town` at 1,300 a second, seed 2,701, broke reach on the merged code: four boats hung on one, whose links to its suppliers ended six times. One copy of the
traffic takes 29% of a radio, and the backlog 8.7 s. With one copy of each in and out, a third of the gateway's radio is left for 17.5 s of backlog, so about 50 s is the roofline.

We suspected the divided window, since the code before had healed that run in 53 s. **That was wrong.** Heal p99 in seconds, on that scenario:

| code | its own seed | `--seed 1` | `--seed 2` |
| --- | --- | --- | --- |
| Before (`75fa4ed`) | 53 | over 65 | over 65 |
| After (`9ad6afc`) | over 65 | 55 | 59 |
| After, without `shared-window` | over 65 | | |
| After, without `old-sos-pulled` | 60, a miss | | |

So it is the boats' places. Keeping a gateway's supply is still the thing to try, with a better sign of which boat is one than how much it lacks.
