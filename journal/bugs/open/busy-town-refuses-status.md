# A busy town refuses status

**Status.** Open: late

**For users.** On shared Wi-Fi, a busy town refuses status that it may have had room for, and a load near its limit, or a sudden overload, can miss the 30 s. Simulate your own valley, and send refused status again.

**Tests.** None, since a town takes five minutes to simulate and smaller worlds seldom show it.

**Notes.** At a steady 75 a second the town refuses about 6% of its status, while its links settle under the first load. On one seed in ten they do not settle for 25 s, and an overload can then break reach. With its boats, at 75 a second, seed 809 broke reach and never-lost, and was not traced. Far origins also save twice what a crowd passes, for about 14 s. [The trials](../../design/steady-load.md) have each cause. 800 a second on 12 channels broke promises when it lasted 60 s, before [one admission](../../design/one-admission.md). For 30 s it broke none, before or after.
