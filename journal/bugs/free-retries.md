# A guest saved any number of messages as free retries

**Found by** a model tester (`free_retries_fill_shelter`). One phone saved 10,060 SOS in 50 s, and the shelter then refused everyone.

**Cause.** Requests were charged, and one that looked like an earlier one was free. That guessed that the writer would find the first try. It did not for a cancel of a call under which nothing is filed.

**Fix.** The guess is gone. The API sends through `rationed`, which charges each message on its way to the node. Only the same key, kind and body is free, since the node makes that one message. Tries that overlap share one bill, so a try that fails cannot refund one that is saved.

**On the way.** Charging the phone for every message would stop a crew with over 20 jobs from signing off, so the address pays for all but a request's first.

**Test.** `TestNoRepeatedRequestSavesMoreThanAPhonesRations`, which saved 258 messages before, against 21.

**Cost.** A request that is over its ration now reads its call before it is refused. A sign-on that sends nothing is free.

A program that claimed many devices could [still fill a small shelter](one-address-fills-shelter.md).
