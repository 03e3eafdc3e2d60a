# A town banned an honest full relay

**Found by** a model tester. A relay of 2 MB fetched a town's 20,000 messages for one newcomer after another. During the fourth the town banned it, and an SOS took 61 s to cross that link.

**Cause.** A neighbour is banned for asking for everything three times over. A full relay keeps little of what it carries, so it asks once for each phone behind it. So does one whose disk has failed.

**Fix.** The ban spares a neighbour that says that it is short of room. A relay whose disk has failed now says that too, once it has to fetch a message again.
A later model tester had the ban come back by raising the relay's limit: it is then no longer full, and still lacks what it gave up. So any node says that it is short once it has an errand for a message that it has had.

**Test.** `TestRelayThatHasBeenGivenRoomSaysThatItIsShortOnceItFetchesAgain`, `TestFullRelayMayAskForEverythingAnyNumberOfTimes` and `TestRelayWhoseDiskHasFailedSaysThatItIsShortOnceItFetchesAgain`.

**Cost.** A leech that claims to be short is never banned. It gets what any catch-up gets, and could always have had that by changing its address.
