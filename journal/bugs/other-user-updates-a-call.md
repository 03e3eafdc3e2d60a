# Another user of the machine updated a call that she had not made

**Found by** a model, while [keeping her from ending one](other-user-ends-guests-call.md). With no token, `nobody` changed the people and the place of root's call.

**Cause.** Only ends were checked against the file `callers`.

**Wrong guess.** That the same check would silence a real caller whose line is missing. It would with 403. At 409 `not_yours`, the page calls anew, and programs are told to.

**Fix.** Her update of a call that is not noted as hers gets `not_yours`.

**Test.** `TestAnotherUserUpdatesOnlyHerOwnCalls`, which was the known bug's. It failed without the fix.

**Cost.** Her update of a call from before the upgrade becomes a new call. Each of her updates reads `callers`.
