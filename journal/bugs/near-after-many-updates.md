# `--near` gave a far call after its 21st update

**Found by** a model tester. The call had been 55 km away all along.

**Cause.** The index forgot where its older updates had been, and took them for near.

**Fix.** It keeps the places of the latest 200 that it has replaced. Past those it still gives the call, which is then not known to have been elsewhere.

**Test.** `TestManyUpdatesBringNoCallFromElsewhere`. **Cost.** 8 bytes for each.

**Test today.** `TestAFollowerIsGivenWhatItsFilterCouldHavePickedAndTheIDsOfTheRest`. The tests that are named above are gone.
