# A desk that was off for 2 s waited behind every firewalled laptop

**Found by** a model tester, attacking [the fix that tries walled phones in turn](desk-never-called.md). Among 35 laptops the desk's SOS took 83 s. `e3c66b8` took over 100 s.

**Cause.** One dial that got no connection made the desk as walled as the rest, and each of those takes 3 s to try.

**Fix.** A phone that has answered before gets its next tries out of turn, until eight have failed. With no such bound, phones that raise their firewalls could take every try; no test shows that.

**Test.** `TestDeskThatWasOffForOneCallIsCalledBeforeTheWalledLaptops`.

**Cost.** None seen.
