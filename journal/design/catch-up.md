# What catch-up costs, and how fast it fills

The targets: two nodes with 5 million messages that differ by 100 spend under 10 KB beyond those messages if
they are the newest, and under 200 KB if they are scattered. An empty node fills at 80% of the link's rate,
SOS and newest first. Nothing had measured either. All figures here are counted bytes or simulated time, so
the machine does not matter.

## Finding the difference

`go test ./internal/catchup -run Cost -v` runs both ends' searches over the real encoding, and counts asks,
answers and wants, with 40 bytes a frame. History is 200 messages a second, a fifth of them SOS. Nothing is
fetched until a search ends, which is the dearest case. Each row changes one constant. It makes no
difference (under 2%) whether one node lacks all 100 or each lacks 50.

| option | newest: bytes, round trips | scattered | every clock random |
| --- | --- | --- | --- |
| **as built: top parts double, then 16 parts; list 24 or fewer; 16 asks a round** | **4,239, 3** | **162,291, 26** | **166,941, 27** |
| equal parts at the top too | 7,577, 6 | 157,669, 28 | 161,886, 27 |
| 2 parts | 4,377, 4 | 194,437, 87 | 194,310, 84 |
| 4 parts | 4,263, 3 | 142,181, 46 | 145,012, 47 |
| 8 parts | 4,201, 3 | 135,266, 35 | 138,336, 34 |
| 32 parts | 4,391, 3 | 223,552, 26 | 226,976, 23 |
| list 8 or fewer | 4,385, 3 | 166,054, 30 | 168,583, 29 |
| list 16 | 4,215, 3 | 162,104, 29 | 165,695, 27 |
| list 48 | 4,299, 3 | 166,091, 25 | 170,467, 25 |
| list 96 | 5,014, 2 | 186,640, 24 | 200,366, 24 |
| list 256 | 6,903, 2 | 302,459, 21 | 318,044, 21 |
| 8 parts, list 16 | 4,016, 3 | 133,643, 35 | 136,162, 33 |
| 64 asks a round | 4,239, 3 | 160,616, 10 | 165,223, 10 |

I had estimated about 230 KB for the scattered case and expected to retune. It passed as it stood.

- Equal parts would meet both targets too. Doubling stays because nearly every real link differs in its
  newest messages, where it halves the round trips and saves 44% of the bytes, for 3% more in the rare case.
- 8 parts saves 17% of the scattered bytes and costs 9 more round trips. A link that takes turns is short of
  time and not of bytes, so 16 stays.
- 64 asks would save 16 round trips in the scattered case. It also lets a neighbour demand four times as much
  work in one go, and does nothing for the common case. I left it.
- Wrong clocks turn "newest" into "scattered", and cost nothing else.

A store drops damaged records in the middle of any call. With a set that shrank during an answer, the test
at once got a record that does not parse, for which the neighbour would ban an honest node. Checking each
bound and count would have meant several special cases. Instead the answer is made again if the set's
summary moved while it was being made.

## Filling an empty node

`go test ./internal/core -run Filling -v` simulates two phones 70 m apart. The figure is the bytes of the
messages alone, over the radio's nominal rate, from link up to the last message. Keys, frames and retries
all count against it.

| change | 20 Mbit/s: bodies of 30 / 300 / 2,048 bytes | Bluetooth, 1.4 Mbit/s |
| --- | --- | --- |
| as first built | 53 / 88 / 93% | all under 47%: the run ended first |
| six lists of keys a round trip; a deeper radio queue on a slow radio | 55 / 88 / 93% | under 47 / 66 / 87% |
| that, with the pull window's cap doubled (dropped) | 70 / 88 / 93% | not affected |
| instead, a pull window in bytes, topped up at three quarters | 78 / 88 / 93% | 76 / 81 / 86% |

- A frame takes airtime at the sender and then at the receiver. A slow radio was given one frame at a time,
  to let SOS through, and so ran at half its rate. It now gets about 4 KB, but only when one link alone is
  waiting and its neighbour has asked for 16 messages or more. On the Bluetooth valley (seed 1) SOS p99 went
  from 5.1 to 4.4 s and all messages' from 19.9 to 20.6 s, which I take for noise in both directions.
- I blamed the small messages on getting only 256 keys a round trip. Fixing that gained 2 points. The limit
  was the window, counted in messages, which small ones emptied before the next want had crossed.
- Bodies of 30 bytes still miss 80%. Listing a key and asking for it take 18 bytes, against 139 for the whole
  message. Asking for a range would save half of that, but then two neighbours could send the same message.
  Tidewater's mean body is about 400 bytes, which gives 88% and 83%.

Within each kind the order is strictly newest first. About one status passes for every eight SOS, since no
class may starve.
