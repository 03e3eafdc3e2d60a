# With 50 notices in force, a withdrawn order vanished

**Found by** a model tester. The page showed neither an alert nor the reason.

**Cause.** Notices in force counted against the room for ended ones.

**Fix.** Ended ones have room of their own: 50 on the page and 100 in `mobile`, within the list of 1,000.

**Test.** `TestWithdrawalIsToldAmongManyNoticesInForce`. **Cost.** A board has up to 50 more notices.
