# A relative read a plain "I am safe" of someone who had since called

**Found by** a model tester, in a browser.

**Cause.** A check-in was compared only with open calls of the same key and device, under a like name or none. A nickname, a second shelter, a wipe and a desk's close each fell outside that.

**Fix.** Any later real call that its caller has not ended marks it `called_since`, if it has the same device under any key, or the same whole name from anywhere. That is the first word with either of the last two: a first fix compared only the last, and "Francisco Pérez Ruiz" stayed plainly safe beside a call from "Francisco Pérez" (`TestACallWithOneOfHerTwoSurnamesWarnsARelative` failed with it). Only the old case hides it, since anyone can copy a name or a device.

**What is left.** A shelter at another address gives her browser another device. If she also gives another name there, or none, nothing ties the call to her check-in. A browser keeps each address's storage apart, and phones change their hardware address from one network to the next. A fingerprint of the browser would match every phone of one model. To warn of every later nameless call would mark all check-ins.
So this is listed as a limit. **Find someone** and `safe find` now say that a check-in is only as new as its time, and what would not show: `TestARelativeIsToldThatANamelessSOSFromElsewhereWouldNotShow`.

**Tests.** `TestHerSOSUnderAnotherFormOfHerNameWarnsARelative`, `TestHerSOSAtASecondShelterWarnsARelative`, `TestHerSOSAfterAWipeWarnsARelative` and `TestADesksCloseDoesNotMakeHerSafeAgain`, which failed without it. **Cost.** A namesake's call marks her too, and at a shared screen one call marks all earlier check-ins. A search takes a pass over the calls' words for each different name that it finds, and two for a name of three words. It stops at the first call that warns. With 4,000 check-ins and 20,000 calls under 300 names, on a busy machine, a search for "smith" took 11 to 50 ms before the fix, about 200 ms while it read every namesake's call, and 53 to 80 ms since.
