# `missing` was far too low behind full relays

**Found by** the outside check. In 1 of 42 runs of the act `boat` beside busy loops, a town said 154 while it lacked 630. It said `catching_up`, and had all 6 s later.

**Cause.** A full relay says once that it has missed more, and only a search shows what. That search waited until the link had brought all that it had offered, and on a new link until the first catch-up was over.
So during a long fetch a node did not count what it had been told of. Nor did it tell the phones beyond it, and each relay added its own wait.

**Fix.** That word starts a search at once, whatever is still to come (`searchDue`). Such a search lists again what is on its way, so it waits until the last one has cost a twentieth of the link.

**What failed.** To charge only the keys that were no news let a full listing follow each one that was, and took 12% of a slow link.

**Tests.** `TestNodeCountsWhatANeighbourHasMissedWhileItStillFetchesFromIt`, which counted 181 for 2,181 without the fix, and `TestSearchesDuringAFetchLeaveASlowLinkToIt`.

**Cost.** Up to a twentieth of a link, while a neighbour keeps missing messages during a fetch. No format changes.
