# **Name this station** could not mend what it was offered for

**Found by** a model tester (`naming_desk_gives_no_receipts`).

**Cause.** It kept the station's kind, and `station set` makes a shelter by default.

**Fix.** That button makes it a desk.

**Test.** `TestTheRemedyForMissingReceiptsMakesTheStationADesk`, which failed without it. **Cost.** None.
