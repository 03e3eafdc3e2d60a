# A slow desk's fresh order arrived as expired

**Found by** a model tester (`slow_desk_order_arrives_expired`).

**Cause.** An end is an absolute time by the desk's clock, and readers judged it by their own.

**Fix.** A node that hears a notice live, over 5 minutes after its date, moves its end by that lag, for exercises too. The page moves it only by as much as the desk is behind both the node and the phone: moving it at the node alone would have misled a right phone at a fast shelter. Relayed alerts keep their issuer's end.

**Test.** `TestASlowDesksOrderLastsAsLongAsItWasGivenFor`.

**Cost.** An end typed as a time of day at a slow desk is moved too, so that order stands too long.

**Still open.** A node that gets the notice in a catch-up cannot tell a slow clock from an old notice: `TestKnownBugASlowDesksOrderIsExpiredAfterACatchUp`. The lag of the desk's other live messages could be used; that was not tried.
