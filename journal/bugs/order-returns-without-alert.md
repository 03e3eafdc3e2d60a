# An order came back into force with no alert

**Found by** a model tester (`order_returns_without_alert`).

**Cause.** A page alerted only to an edition that it had never acknowledged. Removing a thief's key brings back one that it has.

**Fix.** It keeps each topic's last acknowledged edition. Any other that is in force is news, once the node is current. A notice that only leaves the list, as a thief's own does, still raises no alert.

**Test.** `TestAnOrderThatStandsAgainOnceAKeyIsRemovedIsAnAlert`, which failed without it. **Cost.** Up to 2,000 more entries in the browser's storage.
