# After a command had spoken, all of a desk's browsers were one helper

**Found by** a model tester. One said "On my way" after `exercise undo`. All pinned the call, and she was not told when the command closed it.

**Cause.** The page went on under the device of the last word, and the command's has none.

**Fix.** It does so only to renew or change a claim that stands, or to withdraw.

**Test.** `TestDeskBrowsersAreEachAHelperAfterACommandHasSpoken`. **Cost.** None.
