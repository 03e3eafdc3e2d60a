# A call loses its sealed part

**Status.** Open: lost

**For users.** A node that dies while it saves a sealed call can leave the call without its sealed words, unless the request is repeated, as the page does. "Reached the county desk" speaks only of the open part. If your call says that sealed details have not come, send them again.

**Tests.** `TestKnownBugACallReachesTheDeskWithoutItsSealedPart`.

**Notes.** A node that dies between a call and its sealed part leaves the call without it, unless the request is repeated. A receipt speaks only of the open part. [The part names the call by its id, so it goes second](../../design/sealed.md#what-building-it-changed). In six kills among four senders, 10 of 24 unanswered calls were left so, and each repeat mended its own. None of the 33 that were answered lost anything. The node could save both in one write.
