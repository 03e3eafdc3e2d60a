# A sole link between two crowds

All three rules were later removed, with no loss that 64 seeds could show: see [link-planner.md](link-planner.md).

## The problem

`flotillas` seed 4 took 5.6 s, where 5 s is required, and 11 of its first 40 seeds took over 2 s. The link record showed why. Rafts join
at the edge of range, by one link or by a few that share a phone. With one label on both sides nobody dials again, and some ten seconds
later the rafts' movement breaks the lot. Messages then wait for the loss to be noticed, a scan, a wait for labels to settle, and a dial.

## Options

Commit `9ef1118` has the switches. These are 199 new seeds, with the traffic thinned outside the 20 s that matter. An outage is a time
after 59 s in which two neighbouring rafts have no link.

| option | outages | mean spread p99 (s) | over 4 s | over 5 s |
| --- | --- | --- | --- | --- |
| As it was | 136 | 2.07 | 26 | 6 |
| *Mend:* a missed heartbeat, or the old label with a newer one, proves a split, so do not wait | 152 | 2.15 | 23 | 9 |
| *Fringe:* a phone that hears only a few of another large piece neither waits long nor draws lots | 128 | 2.04 | 23 | 8 |
| *Neck:* phones just below a bridge are told its distance, and dial any phone that is nearer the root | 117 | 2.01 | 23 | 7 |
| Fringe and neck | 114 | 2.06 | 29 | 15 |
| Mend and fringe | 124 | 1.97 | 21 | 5 |
| **All three** | 99 | 1.73 | 8 | 3 |
| The same as shipped, which changed the random draws | 101 | 1.82 | 18 | 6 |

Fringe also makes the first link between two rafts 1.4 s sooner. Slots a phone did not change, and nor did the hard random worlds.

## Wrong guesses, and what is left

- **That the bridge's own lower end should dial a second link.** No change. It is the phone that is moving out of range.
- **That each rule would show by itself.** None does, and I nearly dropped each. I do not know why they help only together, and part of it may be noise.
- **That a neck could be believed.** A reviewer had one stranger claim a vast one. It was passed down to any depth, and took a valley from 12 slots a phone
  to 37. One that is below the parent is now ignored, which gives 11. With 5% of phones telling the worst lie that is still believed, it is 20.
- The last two rows are nearly the same code, so the counts over 4 and 5 s are noisy. Fewer outages and a lower mean hold in both. I cannot show that
  the tail is shorter: about 3 seeds in 100 still miss 5 s. In those, the first dial comes 1.5 s after the break, and takes two more.
