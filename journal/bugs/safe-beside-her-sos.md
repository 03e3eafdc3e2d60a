# A relative read a plain "I am safe" of someone who had since called

**Found by** a model tester, in a browser.

**Cause.** A check-in was compared only with open calls of the same key and device, under a like name or none. A nickname, a second shelter, a wipe and a desk's close each fell outside that.

**Fix.** Any later real call that its caller has not ended marks it `called_since`, if it has the same device under any key, or the same whole name from anywhere. Only the old case hides it, since anyone can copy a name or a device.

**What is left.** A shelter at another address gives her browser another device. If she also gives another name there, or none, nothing ties the call to her check-in.

**Tests.** `TestHerSOSUnderAnotherFormOfHerNameWarnsARelative`, `TestHerSOSAtASecondShelterWarnsARelative`, `TestHerSOSAfterAWipeWarnsARelative` and `TestADesksCloseDoesNotMakeHerSafeAgain`, which failed without it. **Cost.** A namesake's call marks her too, and at a shared screen one call marks all earlier check-ins. A search takes a pass over the calls' words for each different name that it finds.
