# The outside check failed now and then

**Found by** CI, twice. On a loaded machine it failed 4 of the first 6 runs at `f523d34`. About 50 runs were made while the fixes landed, and each failure was traced.

| failure | whose | cause, and fix |
| --- | --- | --- |
| `boat`, `long-flood` and `county` broke `reach` | the product's | A 1 MB relay stored 25 messages a second, and live ones waited behind its backlog. See [the folder](slow-small-folder.md) and [the order](live-behind-spill.md). |
| `crowd` broke `prompt` | the product's | [Readers held every connection](pages-block-sos.md). |
| `burst` broke `answers` | the product's | [Sends that had arrived were closed](doorman-closes-sends.md). |
| `burst` broke `prompt`, once, at a load of 350 on 32 cores | the product's | A status waited 31 s, of which 3 s passed before its handler ran. [Its wait now counts from its arrival](status-over-30s.md). |
| `boat` broke `gaps` | the product's | [A first gap was told twice](first-gap-told-twice.md). |
| `passed`, in three acts | a fix's | The new acknowledgement was lost with a link, or asked for before a small neighbour had written. Both mended. |
| `long-flood` broke `bounded` | a fix's | Thinning in rounds did not count replaced segments until they were removed. Mended. |
| `forgetful` broke `current` | two fixes', and the check's | An emptied spill never ended, and a boat trickled its backlog into a forgotten span. Both mended. The act could also end just as a node found more to fetch, so it now ends only if the mesh is level before and after the last reading, within the same 90 s. |
| `burst` broke `answers`, in 1 of 21 runs beside busy loops | the product's | [A resting connection was closed](resting-connection-closed.md) as a take came down it. |
| `forgetful` broke `passed`, in 1 of 7 runs of that act | the check's | It wanted "passed" for an SOS that a small relay had shown and then forgotten, before the town had it. That would be [a wrong answer](passed-after-giving-up.md). Such a relay now counts if it is seen to keep the message for the 10 s, or a node in reach with no limit has it. A reviewer found that this leaves out 0.3 to 8.5% of that rule's checks in this act. |
| `long-flood` had "no statuses far behind" | the check's | The relay still had the messages in memory, so the node behind it was never far behind. The act now waits until the relay has written them, and for the link's age. |

`slow` now tops its backlog up and waits for its link too, and a level mesh must also be linked. No load, limit or seed was lowered, and the verdict lost its excuses for "passed". A model that had not written these changes checked them.

**A wrong guess.** I first had `long-flood` pour more and try again. That made the relay's memory longer, and it failed all three tries.

**Under stress.** Three at once on 8 cores beside 16 busy loops, on a machine whose load was 55 to 140, 20 of 21 runs passed at `589ba4c` and 20 of 21 at `1c35b11`. The first failure was `burst`, above.
The second was `boat`, which broke `missing` for 0.1 s, and is [still open](open/count-of-missing-messages-is-too-low.md). So there have not been twenty in a row. Five runs with 35 ms added to each sync all passed, at `589ba4c`.

**Since the pipe.** `forgetful` once had "no statuses far behind". The fault was the check's: the town now fetched everything within the 10 s for which the verdict
ignores a new link. The boat's link is now so slow that this takes about 20 s, so more statuses are judged. `boat` is unchanged.
