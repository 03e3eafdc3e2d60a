# A second reading of the protocol

The core was written quickly and checked only by whole simulations. Those have no full or failing disk, no
neighbour that stops reading, and no check on what a node says of itself. I read it line by line, wrote a
test for each suspicion, and saw each fail before its fix. [catch-up.md](catch-up.md) has the rest.

## A folder from before the application's time

Back up, wipe, restore: the disk counts as handed over what the new application never had. In a two-phone
simulation 16 to 40 of 60 messages never came. The judge passed it, because under 256 look like a crash's batch.

| option | verdict |
| --- | --- |
| Report all history as a gap | The store's test already relied on this, but the library dropped that gap. It is also a false alarm at every ordinary restore. |
| Receipts carry a lineage, and `Resume` starts again if it differs | Built first, in "Hand a new application all of history from a folder that served another". It never repeats to an application whose own list is out of date. |
| `Resume` after any refusal starts again, less what the application has | Kept. I had judged the case that lineage misses too rare to matter, and the [outside check](outside-check.md) hit it within minutes. |

Either needs the old application's exclusions undone, which is the store's clear record. An application
with no receipt cannot be told from one that keeps none, so it asks for everything with `NewReceipt`.

## Relaying with a full disk

A full node passed on pushes, but fetched nothing old and offered only its disk to a new neighbour. A hub
whose slots take turns therefore carried nothing, and of 7,000 stored messages 512 crossed a full bridge.
What the disk refuses now stays in memory as part of the set that neighbours search. The difficulty is to
stop each search from fetching again whatever has made way. A floor on keys would cost nothing, but one
phone with a fast clock would raise it above everything. So the node remembers 65,536 tags, and forgets one
when a neighbour turns out to need that message.

## Saying "current"

One finished search was enough, even of an empty neighbour. To demand a neighbour that is itself current
would never end, since all start otherwise. So an advert says "I am still fetching, from someone other than
you", and only nodes that are not yet current pass that on, along the tree so that it cannot circle. A liar
is believed for 30 s after the last old message.

My first test of a row of empty phones passed with the flag removed: each phone was slower than its source,
so it always knew of something missing. With the first link the poor one, it found that the advert which
clears the flag overtook the last queued messages. The flag now stays until that queue is empty.

## Smaller faults

| fault | seen as |
| --- | --- |
| A neighbour's search could take a send before its sync | A send that then failed turned up elsewhere. |
| A slow neighbour counted as a full mesh once the radio was 40% busy | Status refused after 7 s, with every other link keeping up. A link that moves under a quarter of the fastest no longer counts. |
| Two links that took nothing used up a slow radio's turns | Status stopped on the other links. |
| An offer slept out a long wait that had since shortened | Nothing was fetched in a lazy link's first 2 s. |
| A root with no links had no timer | It kept a valley's rank for ever, to offer on its return. |
| A cheap parent that is always late was left and taken back at every heartbeat | 11 of 300 random meshes never settled, and 2 with the fix. A valley of 1,500 phones and 10 km went from 1.82 to 1.85 s. |

Those last 2 have links whose round trip is longer than a heartbeat, so the tolls that they quote are a move
out of date. A child is quoted less than a stranger, and so the parent just left always looks the cheaper one.
At first the random test excused such links. A phone now stays with a new parent for two round trips, and the test
excuses nothing. Of 3,000 random meshes, 23 were still changing after 30 quiet seconds, and 3 are now. In the one that
I read, three phones with quick links move round each other's tolls every few seconds. No loop forms.
