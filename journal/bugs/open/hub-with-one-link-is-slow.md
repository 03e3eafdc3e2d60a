# A hub with one link is slow

**Status.** Open: late

**For users.** A full hub with `--max-links 1` passes a long history on slowly. Give it room, or more links.

**Tests.** `TestKnownBugFerryPassesALongHistoryOnLate`.

**Notes.** [A full hub with one link](../full-hub-with-one-link.md) passes a long history on slowly: 6,000 messages took 80 s to reach six desks. Each load of 1,536 waits for a round of turns. Larger loads would make [live SOS late again](../ferry-makes-live-sos-late.md).
