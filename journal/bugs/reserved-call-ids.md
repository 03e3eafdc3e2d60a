# Acts on ids that no call can have

**Found by** a model tester, with `zero_id_call_never_closes` and `free_retries_fill_shelter`. An update of the id of zeros was a call that nothing could close. A cancel of the id of `f`s was saved anew at each retry.

**Cause and fix.** `About` and `Compose` each reserved one of the two. Both now reserve both. An update of the zero id is plain text, so it is a call of its own.

**Test.** `TestNoCallHasAReservedID`.
