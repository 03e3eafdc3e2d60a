# The judge passed a broken run

**Found by** a model tester: `sim` said that every promise was kept while a phone lacked 1,871 of 2,000 SOS that were due.

**Cause.** A crash may skip one batch of hand-overs, if the disk shows that it had them. A disk that was wiped later cannot show that, and was
excused without the bound of 256 a crash.

**Fix.** Every excuse, of either kind, counts against one allowance: 256 for each crash up to the moment that is being judged. Before, crashes
after that moment counted too.

**Test.** `TestNeverLost`, "a later wipe excuses no more than that". The tester's run is now judged broken, 1,622 times.

**Cost.** None to the product. Results from before this fix, in worlds with both a crash and a later wipe or restore of one phone, may have hidden misses.
