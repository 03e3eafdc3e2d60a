# Compact bodies on a link

## The problem

A call with 50 bytes of words had a body of 174 bytes, an update 307 and an answer with no words 141. Stamps and
`once` then made them 191, 359 and 206. On 0.1 Mbit/s, bodies were a third of all bytes sent. The aim was at most
87, 153 and 70 bytes on a link, with nothing changed for programs, signatures or released nodes.

## The options

| option | call, update, answer | verdict |
| --- | --- | --- |
| A new binary body | 75, 121, 37 by sum, before the new fields | Every program and released node would have to learn it. Not built. |
| Deflate with a dictionary | 105, 166, 80 in an earlier trial, before the new fields | Misses all three. |
| A link codec that parses the trailer | about 86 for a call, and 105 for a guest's, by sum | The words must shrink too. It must also reproduce the order, spacing and digits of any JSON, and be handed to the mesh from outside, so a relay without `Meanings` would lack it. Not built. |
| **A fixed table of phrases** | **61, 114, 64** | Chosen. |

A phrase is a letter, a word, or a key with the shape of its value, such as `,"stamp":"@@@@@:#"`. The sender takes the
longest that fits, and sends its Huffman code and what the marks stand for. The receiver only joins phrases up, so any
body comes back exactly. The table imports nothing of `dispatch`: like HPACK's, it is part of the wire format.

## Sizes

Mean bytes. The first four rows are 48 calls with their acts, sent through a real node's API with every field of the
page's form. Their texts are invented, and I had read them before I chose the table's words. The codes' lengths come
from guessed frequencies, and were fitted to no sample. The last three rows are what the page sent in seven of its browser tests.

| body | words | as written | on a link | the longest |
| --- | --- | --- | --- | --- |
| Call | 50 | 191 | 61 | 83 |
| Update | 23 | 359 | 114 | 139 |
| On my way | 0 | 178 | 52 | 53 |
| Resolved, after an update | 0 | 235 | **75** | 76 |
| The page: its longest call | 51 | 161 | 60 | |
| The page: 11 updates | 6 | 266 | 85 | 100 |
| The page: 14 answers | 1 | 169 | 49 | 69 |

An answer that names an update misses 70: its two ids, device, `once`, stamps and clock are 59 bytes that no table can shorten.
A guest's call and update take 12 more, for her longer device and her shelter's name.

## Each change by itself

| change | gain | cost |
| --- | --- | --- |
| The codec, on six real nodes at 0.1 Mbit/s and 10 calls a second (`bench/shaped`, one run each) | p99 3.3 to 2.8 s, which is within noise: that load fits either way | 3 bytes at the start of a link |
| Only UTF-8 is tried | 1,000 random bytes cost 7 ns | |
| Give up once a body has grown by 32 bytes | 1,000 zeros cost 0.6 µs | |
| A cache of 256 bodies, which also keeps the form that came | A relay no longer shrinks a call for each link, at 1.6 µs a time | 10 KB and the bodies, on a node that carries text |

To expand a call takes 0.6 µs, and 1,000 bytes of prose 7 µs. A node does it twice where it checks signatures together.
These are single runs on a busy AMD EPYC. Simulated bodies are random bytes, so no scenario gains.

`n` bytes may stand for at most `3n + 128`. Without that, a spammer could fill disks ten times as fast as his link; now it is three.

## Wrong guesses

- I gave `","` a phrase. It ate the start of the next key, whose own phrase then failed, and an answer took 106 bytes.
- I added a phrase for any eight letters of base64. It took every long word, at 7 bits a letter.
- With longest match, each new phrase can spoil another. `TestCallsAndActsAreShortOnALink` holds the sizes.
