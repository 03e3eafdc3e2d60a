# The map of links

## The problem

The desk learnt of a cut only as silence: after 7 minutes, or 61 in calm, once for each station, and with no hint of where to send a boat. Reports could take 1% of 0.1 Mbit/s, and [already took about that](stations.md#cost).

## Options

| question | chosen | not taken, and why |
| --- | --- | --- |
| A message of its own? | No: about 22 bytes in the station's report | A second signature and header are five times that. |
| How is a neighbour known? | By its proven link id, which each station's report gives | An address changes on Bluetooth. The link's key is not the node's. |
| Which neighbours are named? | Only stations. The rest are counted | A phone that two stations name would show more ways round, and would publish for good which resident was at which shelter. So a link is the only *known* way. |
| What is a cut? | One end says that it has lost the other, and nobody beyond has been heard in the minute since | Any lost link: the mesh swaps links all day. Both ends speak at a loss, so one with a way round is heard at once. |
| Whose word counts? | The later. One that is not enrolled needs the other's agreement | Needing both ends, one of which is by then cut off. |
| A gateway's link | Is a cut only once its station is silent | Its far end does not know of the loss, and so says nothing. |
| When was a part last heard? | The latest message with a position from each square, kept by the index | Working it out from the lists: a square would vanish when its boat moved on. A guest's call does not count, as she may be far from the house that she names. |

A change of links, power or people is news, within the old ration of one word in 2 minutes. A loss has three more words, and then one in 20 minutes, so that orders cannot use up its turn.

Screenshots showed lines over names, the cut's name giving way to a station's, and a square's age hiding the name of the station in it.

## Cost

Fifty real nodes in a line, each with a count of people, on a fake clock, for 18 minutes. One run each, measured on the last link, as a share of 0.1 Mbit/s:

| | before | with power, people and links |
| --- | --- | --- |
| 10 orders in force, with the mesh's own upkeep of 0.54% | 1.06% | 1.15% |
| The same without it | not measured | 0.61% |
| An order and a call each minute, less the same with no stations | 1.23% | 1.40% |

So the new part is 0.09 to 0.17%, for stations with two neighbours. Each further one is 5 bytes. The last row is over 1%, and was before: each station then speaks every 2 minutes, and names up to 28 orders. I had expected the 0.66% of [the earlier table](stations.md#cost), which is from when a word named only what was new. To ration news to one word in 3 minutes would give about 0.95%, and would raise false alarms of a lacking order. It was not tried.
