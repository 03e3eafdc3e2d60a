# TAK, CAP and the report did not say that a caller had left an address

**Found by** a model tester (`moved_from_address_untold`). They gave only her first words, with the address.

**Cause.** Each looked for the coordinates that she had left, and an address has none.

**Fix.** Each goes by `moved`. The report says so of duplicates too.

**Tests.** `TestAnAlertSaysThatItsCallerHasLeftAnAddress`, for TAK and for CAP, and `TestTheReportSaysThatEachCallerHasLeftHerAddress`.
