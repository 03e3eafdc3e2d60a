# Two tabs made two calls

**Found by** a model tester, in a browser. SOS was held in both at one instant.

**Cause.** Tabs see each other's storage late, and iOS 15 has no lock between them. **Fix.** The start of each press writes the key for the call, so both tabs have the same one by its end, and the node saves one call.

A key that was kept from one call to the next had been rejected: if storage failed to renew it, a later SOS would pass for a retry. This one is written anew by each press, and dropped when it is used or a page opens.

**Test.** `TestTwoTabsThatSendAtOneInstantMakeOneCall`. **Cost.** None.
