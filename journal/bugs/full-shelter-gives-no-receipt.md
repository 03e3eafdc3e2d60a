# A full shelter gave no receipt

**Found by** a model tester (`full_shelter_gives_no_receipt`). It showed an order, and the desk raised an alarm.

**Cause.** Its disk refused status, and so its words.

**Fix.** Such a word goes as an SOS, as it did for a full mesh.

**Test.** `TestAFullShelterGivesItsReceipt`, which failed before.

**Cost.** Those words take some of the room that is kept for the node's own SOS: a few hundred bytes each, in two copies, every 3 minutes.
