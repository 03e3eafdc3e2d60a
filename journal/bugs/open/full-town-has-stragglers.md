# A full town has stragglers

**Status.** Open: late

**For users.** In a town whose shared Wi-Fi is full, a few phones take their radios for far slower than they are, and can get messages late.

**Tests.** None.

**Notes.** [`town-air-full`](../../design/stragglers.md) missed a bound in 2 runs of 3 before credit. A link's patience has no bound, ages run 4 to 6 s short, and about 20 phones of 4,000 measure their radio far too low. With credit, seeds 301 to 303 broke no promise.
