# A second change of key lost the first

**Found by** a model, reading the fix for [copied folders](../design/copied-folders.md).

**How it showed.** A folder that had yielded its key twice could not update or cancel a call made under the first.

**Cause and fix.** Each change wrote over `identity.shared`. That file is now renamed to `identity.shared.N` first, and the node signs retries and amendments with whichever former key they need.

**Test.** `TestCallOutlivesSeveralChangesOfKey`.

**Cost.** A small file for each change, and one more signature for each former key on a send with an idempotency key. `Status.Former` is a list.
