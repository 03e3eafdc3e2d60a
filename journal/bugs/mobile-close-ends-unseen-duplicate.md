# An app's close ended a duplicate that it was never shown

**Found by** a model tester, with `mobile_close_ends_unseen_duplicate`.

**Cause and fix.** A `mobile.Call` has no duplicates, but its version covered them. It now covers that call alone.

**Test.** `TestAnAppsCloseLeavesOpenTheDuplicatesThatItIsNotShown`.
