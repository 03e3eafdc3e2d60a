# Thirty real nodes behind one queue

## The problem

The simulated crowds kept their promises, and the first real one collapsed. In `bench/shaped`, 30 nodes share a queue of 2 Mbit/s and
500 ms, and believe their radios to have 50. They are offered 2 calls and 50 status of 300 bytes a second, about three times what fits.

## Each change

One run each, on a machine at a load of 70 to 270. Each row has those above it. The first two measured 40 s of sends, and the others 20 s.
"Never" is not before the run was stopped, after one to three minutes.

| change | calls, p50 and p99 | status p99 | dials |
| --- | --- | --- | --- |
| None | never | never | 1,653 |
| Admission by what the mesh delivers | never | never | 888 |
| On full air, a node waits 10 s more before it takes itself for starved | 8 s, 39 s | never | 26 |
| Other work on pacing, with no change for this | 36 s, never | never | 56 |
| The price rises with the square of a wait over 100 ms | 5.5 s, 11.5 s | 51 s | 4 |
| The same, over 50 ms | 3.6 s, 8.4 s | 35 s | 29 |

A wait travels in one byte, so the price had a ceiling, at which the nodes still offered more than the queue carried.

Ten runs at `9e6a3221` delivered everything, with a p99 of 9 to 19 s for calls. Status took 35 to 63 s, since admission counted on 26 KB a second of a radio that claims 50 Mbit/s, and this one gives about 6.
It now counts on 10 KB on any crowded air. In five runs at `9af73bf1`, calls took 10 to 15 s and status 26 to 32 s, and 25 to 36% of status was saved.
Times are from the send, so a status's includes up to 26 s before it is saved. The price also swings, with a period of about 12 s.

## A loaded machine is not taken for full air

The same crowd on 1 Gbit/s, at the lowest priority under a load of 216 on 32 cores, had a price of zero in all 1,219 readings. It refused nothing, and p99 was 0.4 s.

## The chain

Six nodes on links of 0.1 Mbit/s carried 10 calls a second in all of ten runs, with a p99 of 2.3 to 3.7 s. They dial 2 to 9 times in the first seconds,
after closing links as silent. The likely cause is the first train of padding, which is sized for 50 Mbit/s and holds such a link for a second.
