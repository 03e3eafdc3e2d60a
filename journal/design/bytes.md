# Fewer bytes on the air

## The problem

`tidewater` sent 1.62 bytes for each byte of body handed over. `bench/gap` splits that up. At `04a729d`, seed 1:

| | share of the ratio |
| --- | --- |
| bodies | 1 |
| signature, origin, nonce, time and record header: 113 bytes on a mean body of 400 | 0.28 |
| duplicates | 0.08 |
| retries | 0.14 |
| frames' overhead | 0.07 |
| announcements | 0.055 |
| adverts, pulls and searches | 0.01 |

The signature and the nonce cannot shrink. With them and the retries of these links the floor is about 1.31, before any
frame or announcement.

## Options

On 8 km of thinned valley, one run a row.

| change | gain | kept |
| --- | --- | --- |
| A link lists its latest 1,024 origins, and names one by two bytes, with the time | 0.10; 0.05 on the full valley, which has four times the senders | yes |
| A lazy link's announcement is dropped if the neighbour's comes first | 0.004 | yes |
| and on a link that speaks seldom, it waits where it can still be dropped | 0.013 more | yes |
| First links to strong signals, not weak ones | 0.03 in retries, 0.026 in all | no: spread p50 rose from 1.15 to 1.31 s |
| The same, only where a phone knows of 44 others | retries 0.118 to 0.104 in a small town | yes |
| Status waits nine round trips to be pulled, not six | none | no |
| That, and grafts only for 70% of the messages | 0.02 | no: grafts are what gets round a phone that swallows messages |
| Side lanes' adverts | costs 0.012 | see `lanes.md` |

## Not built

- **One list of origins for the node,** not for each link. It would know three quarters of them, where a link knows about
  half. But a sender could not be sure what the receiver knows, so a miss would need a round trip and a way to name a
  message that cannot be read. A link's list is exact.
- **Announcing on one lazy link only.** It would save 0.015, and a phone among liars could not count on being told.

## What failed

The first lists took 48 KB a link, and `county` no longer fitted in 32 GB. Links now share the keys, and a sender's table
grows in steps.

## The choice

Keep what costs no time. Short links everywhere would cost the headline several times what they save, so only towns take them.

## Afterwards: paying for the spine

[Second parents](spine.md) and better short cuts took `tidewater` seed 12 from 1.554 to 1.572. Of that, retries were 0.122, duplicates about 0.07, frames 0.062,
announcements 0.037 and adverts 0.026. Most phones in a long valley have 50 hops to spare, and were using long links and quick pulls all the same.
Gains are on the quick valley of that entry, unless they say otherwise. One run a row.

| change | gain | cost | kept |
| --- | --- | --- | --- |
| A low subtree with slack goes up to three hops farther for a strong signal | 0.04 in retries: the tree's mean loss fell from 0.084 to 0.060 | more duplicates, since side branches are deeper | yes |
| Nothing is pushed from one parent back to the other | 0.013 | none | yes |
| The spine ends eight hops short of the leaves, not three | 0.014 | none | yes |
| With hops to spare, status waits up to 0.6 s more to be pulled, and a graft needs 70% of the messages or so | 0.034 | 0.05 s of p99 | yes |
| All but the third, on `tidewater` seed 12, with the later queue order | 1.572 to 1.493 | none that shows | |
| The strong signal in side lanes too | 0.003 on `tidewater` | `county` on 10 km took 135 hops with the rule in all lanes, and 120 with it in none | no |
| The strong signal in `town` | none: the build that had it took 0.024 more, probably in duplicates | | no |
| Dialling a near phone as a parent | the mean loss fell by 0.004 | | no |
| Weighing a link's round trips more at phones with slack | 0.008 | at four times the weight, a seventh more hops | no |
| First links to strong signals wherever a scan is full | 0.024 on `tidewater` | 0.13 s of p99 | no |
| First links to strong signals everywhere | 0.03 | one seed had not settled by 30 s | no |
| Nothing is pushed from the spine into a strand on the way up | none | | no |
| Grafts lapse after 3 s | none: they were earned again at once | | no |

The first two rows were run together, and are told apart by their shares of the bytes.

The target of 1.5 is missed by up to 0.03 on fresh seeds. What is left needs a new link format: adverts as differences would save about 0.015, and four-byte
announcements about 0.018, but those need an index of recent messages in every node. An aim of 1.35 needs every part at its floor at once.
