# After a wipe a resident never heard her answers

**Found by** a model tester. The shelter had her call again, and a crew on its way. Her page said that the call was gone.

**Cause.** A resident was given only calls under the node's present key.

**Fix.** She is given those that her device made, under any key.

**Test.** `TestResidentHearsHerAnswersAfterHerShelterIsWiped`. **Cost.** None.
