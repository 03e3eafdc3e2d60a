# Knowing who hears the desk

## The problem

In a trial a shelter was cut off, "Dam is failing" was sent, and the desk stayed green. The mesh knows that a message has reached a neighbour, and nothing more.
A receipt from each of 40,000 phones would be 40,000 messages an order. So only stations answer, and 50 of them may take 2% of 0.1 Mbit/s, which is 250 bytes a second.

## How a word travels

Released nodes must relay it and show nothing. Only the last of these was built; the others fail by the released code.

| disguise | what a released node would do |
| --- | --- |
| A status | Fill its page's list of statuses, with 1,000 an hour. |
| The withdrawal of a notice | Keep it among the 2,048 orders that a full phone protects and offers to its neighbours. |
| A reply to a call that never comes | Nothing. With a full disk its feed says `missed`, as for any such reply. |

Beside a real `b099ad5`, 3,116 messages with every new act but `strike` gave the same calls, states and replies, and no status but the 88 check-ins.

A word is a status, so it never delays an SOS and a full disk drops it early. If the mesh refuses it, it goes as an SOS, or a full mesh would pass for a cut one.
So do a station's first word, and a desk's receipts for calls.
At first a full desk gave up all of a silent station's words, and the alarm went with them. It now keeps the first word of each run, as it does an order that has ended.

## Which orders it holds

| option | why not |
| --- | --- |
| A digest of them all | It cannot name what is lacking, and two clocks disagree on what has expired. |
| A list in each word | 300 notices are 2,400 bytes. |
| Each order once | A lost word is a false alarm for good. |

So a word [names every order](../bugs/station-holds-what-it-lost.md), in 6 bytes each, if there are at most 100. Otherwise it names those that none of the station's last 20 words had, and a reader goes by its last 40. The station reads its own words from the index.
Half of a mark is the topic, which shows that a station holds an order whose withdrawal it lacks.

Receipts for calls are 6 bytes each too. They are not messages of the call, so the feed does not have `reached`: the index files a call under its last message, and one word is about 150 calls.

## Cost

These figures are from when every word named only what was new. Fifty real nodes in a line, on a fake clock, measured on the last link, with the mesh's framing:

| share of 0.1 Mbit/s | on the earlier links | on those with compact bodies |
| --- | --- | --- |
| 10 orders in force, with the mesh's own upkeep | 1.19% | 0.86% |
| An order and a call each minute, less the same with no stations | 1.41% | 0.66% |
| The same with nothing taken off | 1.92% | not measured |

With power, people and links in each word, `TestFiftyStationsTakeUnderAHundredthOfASlowRadio` gives these, in one run each. All but the first are less the same mesh with no stations.

| share of 0.1 Mbit/s | `a5c5da7a`, without them | with them |
| --- | --- | --- |
| 10 orders in force, with the mesh's own upkeep | 1.05% | 1.12% |
| The words alone | not measured | 0.60% |
| The words alone, with an order and a call each minute | 1.23% | 1.39% |
| The test's processor time, under load | 146 s | 210 s |

So the aim of 1% is missed when busy, as it was before, and the new parts are under 0.2% of it. A station then speaks every 2 minutes, and each word repeats its name, place and up to 28 orders. Speaking every 3 would raise the alarm for a lacking order. Leaving the name and place out of most words has not been tried.
The test grew from 61 to 79 minutes of 50 nodes, and 7% of its time is the heralds'.

That is for each link of the tree, as with any message: a relay pays it once to hear and once for each child.
Stations speak on multiples of the period, so that a resting mesh wakes once in 3 minutes, not every 3.6 s. The gain in battery was not measured.
A node never gives up its own messages, so a station with no link keeps quiet, and a calm one speaks a tenth as often. The price is that a cut in calm shows only after 61 minutes, or 3 minutes after the next order.

No node is a station until it is told to be. A trusted node that spoke by itself after an upgrade would put a message into every application's inbox every 3 minutes.
