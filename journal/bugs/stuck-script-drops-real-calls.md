# A stuck script pushed real calls out

**Found by** a model tester.

**How it showed.** 1,000 copies of a 2 KB SOS dropped 1,264 of 4,400 real open calls.

**Cause.** The latest eighth of all calls, by count, was spared whoever had sent it.

**Fix.** That of [one key emptying the list](one-key-empties-the-list.md).

**Test.** `TestOneKeyPushesOutNobodyElsesCall`.

**Cost.** None.

**Test today.** `TestOneKeyCannotFillTheScreen` and `TestFloodsPushOutNothingAndStayInBounds`. The tests that are named above are gone.
