# One damaged byte lost a standing order

**Found by** the store's model (seeds 31001737 and 31002789), and a model tester (`damaged_copy_loses_standing_order`). A full node deleted both sound copies.

**Cause.** The check of copies left out `order.*`, and ran only before a log went.

**Fix.** An order's file is read before any other file of its segment goes, and is mended or written again from those.

**Test.** `TestOrderOutlivesDamageToItsOwnFile`.

**Cost.** One small read for each order at such a deletion.
