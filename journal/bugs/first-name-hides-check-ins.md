# An SOS under a first name hid other people's check-ins

**Found by** a model tester, with `first_name_hides_check_ins`. A shelter's clerk checked in Maria Lopez and Maria Chen, and then sent an SOS for "Maria". Neither was found while that call was open. It came with [an earlier fix](safe-during-sos.md), and was never released.

**Cause.** A check-in was left out while its phone had a later call under that name, and a part of the name counted. That was a guess.

**Fix.** Only the whole name, with or without middle names, hides a check-in. A part marks it `called_since`, which the page and `safe find` put into words. To ignore a part would show a caller as safe whenever she typed less in her hurry.

**Test.** `TestAnSOSUnderAPartOfANameMarksCheckInsAndHidesNone`. Its first case was the known-bug test.

**Cost.** One more key in the API. A relative learns that such a call exists, and nothing else of it.
