# Which random worlds are kept

The code is `internal/lab/worlds/feasible.go`.

No protocol can keep the deadline in every world, so the generator keeps only those that pass a rule. The rule
looks at the world and never at a run. For each steady component that the reach rule will meet, it draws a
spanning tree that fits the caps where it can. A phone with more tree links than slots keeps the links that lead
to others like it, and serves the rest in turns. A turn is a successful dial and three round trips. Then:

| the rule demands | limit |
| --- | --- |
| Three copies of the whole history through one radio, with overhead and retries; more if a phone has more tree links. A slow phone carries one copy for each of its tree links, at its own rate. | 30 s |
| Three times the floor. | under 15 s |
| The tree's slowest path, with a full round of turns wherever it waits for one; plus the longest queue that the bursts make; plus bad luck, which is a run of failed dials that comes once in 100,000. | 30 s |
| Replacing a dead link: its timeout, a scan and that bad luck. | 20 s |
| The mean wait, on any path, at sole links that have broken by chance. | 1 s |

Stalls, slow beacons, filters in software and changing addresses count towards those times.

A lasting load of status may be refused, so the rule above leaves it out. But a protocol cannot know who will join
it later, and may rightly have saved all that its radios could carry. So a perfect one is followed second by second,
and two more limits apply: catching up after merges, returns and wipes takes at most 30 s of one radio at a time, and no
phone holds the mesh to under a tenth of the fastest radio.

The tree is drawn with a view of the whole world, which no phone has. A world that passes is one that physics
allows, and may still be very hard.
