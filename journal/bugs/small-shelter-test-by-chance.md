# The test of a filled shelter failed by chance

**Found by** a model tester: in one run of eight, the resident's SOS was saved.

**Cause.** The test took one refusal to mean that the next SOS would be refused too. Why the node then found room was not traced.

**Fix.** The hog goes on sending, and up to 20 residents call in turn. The symptom is the same.

**Test.** It became `TestOneAddressLeavesRoomInASmallShelter` when [the bug was fixed](one-address-fills-shelter.md).

**Cost.** None.
