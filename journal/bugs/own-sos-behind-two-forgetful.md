# A forgetful boat's SOS did not cross a forgetful relay

**Found by** a model tester, who tried to break [the fix for a direct link](origin-hides-own.md). A town with room never got calls that the boat still showed.

**Cause.** Answers to a search through a relay left the forgotten span out, though the phone still holds its own messages, orders and its lot there: its remnant.

**Fix.** A phone gives a hash of its remnant when a tour meets it. The tour searches the remnant if it has not yet done so with that hash, and otherwise asks for an answer without it (`node/remnants.go`).

**What failed.** To answer every tour from all that is held listed each remnant every 5 s, and a quiet minute cost a town over the 30,000 bytes that a test allows, in 1 run of 20.
That trial was also blamed for breaches of `current` in the act `forgetful`, which had [another cause](slow-clock-never-fetched.md).

**Test.** `TestTourFindsWhatAForgetfulPhoneStillHolds`, `TestTourListsARemnantOnceUntilItChanges` and `TestForgetfulBoatsOlderSOSCrossAForgetfulRelay`.

**Cost.** 9 bytes for each message of a remnant, each time that it is listed, and 4 more bytes in each phone's first reply. Listing has its own hundredth of the radio, so that large remnants do not make tours rarer.
Phones that are new may run five minutes ahead of that share, which is 7 MB on Wi-Fi. Past that a remnant waits, and the node does not say `catching_up` for it.
