# An SOS under a first name hides other people's check-ins

**Open. Found by** a model tester, with `first_name_hides_check_ins`. A shelter's clerk checks in Maria Lopez and Maria Chen, and then sends an SOS for "Maria", not marked as for someone else. Neither is found while that call is open.

**Cause.** A check-in is left out while its phone has a later call under that name, and a part of the name counts. The last release found both.

**No fix was tried.** To ask for whole names would show a caller as safe whenever she typed less in her hurry, which is worse. A mark on the check-in, in the API and on the page, would serve both.

**Test.** `TestKnownBugAnSOSUnderAFirstNameHidesOtherPeoplesCheckIns`.
