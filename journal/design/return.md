# Coming back on phones' Bluetooth

## The problem

In `phone-return`, 15 boats come back after ten minutes. Each lacks 1,200 messages, and together they bring about 500 that everyone
lacks. They should heal in 45 s. **They take 55, 50 and 60 s, and the first run breaks reach** (seeds 7101 to 7103, at `73f749c`).
There `plumtree` takes 60 to 68 s and `flood` 85 s or more, and both break reach every time. Seeds 101 to 103 took 48 to 50 s at `74c4391f`.

## Where the time goes

| | seconds |
| --- | --- |
| A scan and a dial | 5 to 12 |
| 1,200 messages of 165 bytes, with retries | 17 |
| Every link lists its keys | 3 |
| What it sends to others, announcements, wants and framing | about 13 |

The median boat's radio is full from 10 s to 35 s, and it heals in 41 s. The figure is the worst boat's: one that linked late, or
whose neighbours serve several boats. The 500 cross the tree at 17 a second, since its branching relays are full, so they too take about 45 s.

**Five of the 29 seeds that I ran, at several commits, broke reach.** In the two that I traced, a few residents had been out of range all along, and a boat became their only way in.
The boat must then take 1,200 messages and pass them on, which is 37 s of its radio before any of the other rows.
`TestKnownBugReturnOnPhoneBluetoothIsLate` shows it.

## What was tried

Mean heal time, each beside its own baseline, since other rules changed meanwhile. One seed varies by about 3 s with any change.

| change | seeds | from, to | kept |
| --- | --- | --- | --- |
| **Routine searches wait while a backlog spreads** | 12 | 53.8, 49.3 | yes |
| Ask a link for at most 0.2 s of the radio ahead | 12 | 48.2, 46.8 | no |
| That, and a fifth of it of a neighbour that is itself behind | 12; 8 new | 48.2, 46.1; 47.5, 47.3 | no |
| A second design: old messages are only pulled, from any link | 6 | 47.1, 47.5 | no |
| Narrow trees, by four times the toll for a third child | 12; 12 | 53.8, 52.2; 46.8, 47.8 | no |
| Search only three links at once | 6 | 46.4, 48.7 | no |
| Ask in a random order, as BitTorrent does | 6; 12 | 47.1, 48.2; 46.0, 45.5 | no: the newest should come first |
| Do not time the radio during a catch-up | 12 | 48.2, 48.2 | no |
| A full radio announces later | 6 | 53.6, 53.3 | no |

## Wrong guesses

- Some boats measured their radio at a quarter of its rate, and I took that for the cause. With the true rate they were no quicker.
- The smaller window gained 6 s on the six seeds that I first tuned on, under 1 s on eighteen, and nothing on new ones.
- Pulling uses the idle leaves, but it doubles announcements and adds a want for each message, and the riverside is full either way.
- I first put routine searches off on every radio. `bluetooth-boats` then broke reach on three of nine seeds, for none before, and on two with a wait of only 5 s more.
  So a search early in a wave seems to help where it is cheap. It now waits only where it would take over a hundredth of the radio.
