# A neighbour can confirm falsely or slow an SOS

**Status.** Open: abuse

**For users.** A hostile neighbour can confirm a message falsely, or slow an SOS by calling it old.

**Tests.** `TestKnownBugNeighbourCanMakeAMessageSeemPassed`, `TestKnownBugNeighbourCanSlowAnSOSByCallingItOld`.

**Notes.** A neighbour can confirm a message falsely, or call an SOS old. Proof of storage would be a feature, and no signature covers an age.
