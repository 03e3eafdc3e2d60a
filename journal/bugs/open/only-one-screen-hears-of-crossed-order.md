# Only one screen hears of a crossed order

**Status.** Open: pages

**For users.** Only the browser that sent or withdrew an order is alerted when another desk has changed or withdrawn it meanwhile. Read **Orders** once desks meet again.

**Tests.** `TestKnownBugOnlyTheScreenThatSentAnOrderIsToldOfItsWithdrawal`.

**Notes.** Only the browser that sent or withdrew an order is alerted when another desk's withdrawal or update crosses it. What it sent is in the browser's storage. The node could tell, as it does of calls.
