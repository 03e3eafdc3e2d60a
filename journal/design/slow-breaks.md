# Broken links on phones' Bluetooth

## The problem

A slow radio had no pulses, so a broken link lasted until the radio gave it up, after 5 s. A dial takes 1 to 6 s more.
At 5 messages a second, one phone that is cut off for 10 s sets the p99 of `phone-village`. Traces of the slowest messages
showed that, and status that admission held back after such a break.

## The design

For 30 s after traffic of a message a second, a node whose radio is under 0.38 Mbit/s promises a frame on each link every 1.5 s.
Most links have one anyway. The tree goes round a link that breaks the promise, and dials begin. Only the radio closes it,
since a full radio can hold a frame for seconds. Crowded air and an idle mesh have no such pulses.

## Figures

Mean spread p99 in seconds, from seed 8101 on. Admission was being changed meanwhile, so rows marked * had its gate held open.

| scenario, seeds | before | with pulses | worst run, before and after |
| --- | --- | --- | --- |
| `phone-village`, 10 | 9.8 | 8.6 | 14, 15 |
| `phone-village`*, 10 | 9.3 | 6.4 | 14, 14 |
| `phone-sos`, 8 | 17.1 | 12.9 | 29, 19 |
| `phone-town`*, 2, beside two changes that were not kept | 24.5 | 16.1 | 31 and reach broken, 18 |

Pulses cost 4% more bytes in `phone-village`. `phone-return`, at 2 messages a second, sends 15% more, and heals about 2 s later for them.
`phone-night` is as quiet as before. In the village's worst run, a phone walks out to where one neighbour is in range, and needs three dials to reach it.

## What was not kept

| trial | result |
| --- | --- |
| SOS wait three times as long before a pull | `phone-sos` 18 to 12 alone (6 seeds), but 12.9 to 12.3 beside pulses |
| That, and no pulls at once when the parent stops | 16.0, and reach broken once |
| Twice the wait, and a pulled message is only announced | `phone-sos` 11.4, but `phone-town`* 17.9 |
| Four hops more against a change of parent | `phone-sos` 18 to 13, but `phone-village` 9.8 to 10.2 |
| Open scans after a link breaks | `phone-village`* 9.1 alone, and 6.7 beside pulses |
| That, and one more link | 8.2, and 2 more slots a phone |

## Wrong guesses

- **That duplicates set the tail.** In one run of `phone-sos`, 84% of pulls were for messages that the tree was still bringing,
  and duplicates took 14% of the busiest radios. Once breaks were noticed sooner, fewer pulls gained little.
