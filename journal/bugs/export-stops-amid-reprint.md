# A reader that stopped while the export printed every call again kept ended calls open

**Found by** a model tester, on real nodes. `a28b1ab` has it too.

**How it showed.** After `trust add`, dispatch read one line of "Printing every call again", and went on from that line's `cursor` with `--open`. A call that the new key had closed never came.

**Cause.** Only the running export knew that its reader might hold any call. The next took the cursor to mean that it held none that began later, as [after a lapse](export-lapse-takes-cursor-back.md).

**Fix.** Until the last call, those lines' cursors also say where the calls then ended, as `FROM-0KNOWN.MARK`. The export and the feed both heed that.

**Considered, and not built.** To give those lines a cursor that fits no history needs no new form, but a reader that takes a few lines at a time would start over for ever.

**Test.** `TestAReaderThatStopsWhileEveryCallIsPrintedAgainIsGivenTheRest`. The tester's script fails before the fix and passes after it.

**Cost.** Earlier releases read the new part as the place where the follower began, so after a roll-back they have this bug again. The first form [broke the API's description](cursor-outside-openapi.md).
