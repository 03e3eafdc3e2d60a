# A node that was nearly full of its own messages showed no new order

**Found by** a model tester (`nearly_full_node_shows_no_order`). They took 83% of its limit.

**Cause.** All of others' messages were refused there, and orders had no room left.

**Fix.** A trusted order may use the room of marks, and orders keep at least 1/128 of the limit.

**Test.** `TestNodeThatIsFullOfItsOwnKeepsATrustedOrder`.

**Cost.** Orders can take that 1/128 from own messages.

## A wholly full node stopped taking them

**Found by** a model tester (`full_node_orders`). A node of 10 MB took twelve notices of 5 KB, part of the next, and none of the fourteenth.

**Cause.** The orders stayed in the open log, which was never closed, and used up the room of marks.

**Fix.** Such an order closes its segment, so that its log goes.

**Test.** `TestNodeThatIsFullOfItsOwnGoesOnTakingOrders`.

**Cost.** A seal for each sync of them. The node keeps the best 1/128 of its limit, so the script still fails: it also compares the withdrawn notices, which pass 78 KB. A copy of it that compares only those in force passed all 25 rounds, with none late.
