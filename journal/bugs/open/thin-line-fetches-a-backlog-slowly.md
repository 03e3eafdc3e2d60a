# A thin line fetches a large backlog slowly

**Status.** Open: late

**For users.** A new or wiped node behind a line of under about 5 kbit/s gets hundreds of earlier SOS at far under the line's rate: about 5 a minute at 2 kbit/s. A new SOS is rarely late meanwhile. Let the node catch up by a faster way first.

**Tests.** `TestKnownBugThinLineFetchesABacklogSlowly`.

**Notes.** A model found it in the outside check, with two real nodes on a simulated modem. At first none came, and the link was closed as `behind`. Since that was mended, three minutes bring 13 to 17 of 140 earlier SOS at 2 kbit/s, and 72 to 111 of 600 at 4. Of 60 live SOS in those five runs, one took 40 s, on a machine at a load of 390, and the others at most 16. The cause is not traced.
