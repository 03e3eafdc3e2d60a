# A node that was nearly full of its own messages showed no new order

**Found by** a model tester (`nearly_full_node_shows_no_order`). They took 83% of its limit.

**Cause.** All of others' messages were refused there, and orders had no room left.

**Fix.** A trusted order may use the room of marks, and orders keep at least 1/128 of the limit.

**Test.** `TestNodeThatIsFullOfItsOwnKeepsATrustedOrder`.

**Cost.** None.
