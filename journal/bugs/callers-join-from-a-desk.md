# A caller's word passed for a desk's join

**Found by** the load harness, which a model wrote, in 4 profiles of 19. It was never released.

**Cause and fix.** The word that ties a lost call to the next was a `join` with no stamp. Where the caller's node was a desk, history had a trusted `join` that joined nothing. It is now an act of its own, `continued`.

**Test.** `TestNoOfficesKeySaysJoinForItsOwnCaller`.
