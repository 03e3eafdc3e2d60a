# A retry by code went to a newer call with that code

**Found by** a model, from reading.

**Cause and fix.** A code means the open call, and the first try had closed its own. The node now looks for that try among all the calls that the code could have meant.

**Test.** `TestARetryByCodeGoesToTheCallOfItsFirstTry`, which also shows what the code means with no such key.
