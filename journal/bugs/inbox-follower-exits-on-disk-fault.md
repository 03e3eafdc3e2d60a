# `inbox --follow` exited at one failed sync

**Found by** a model, in the outside check, which made a node's syncs fail for a few seconds. The node recovered by itself, but the command had exited with `fdatasync: input/output error`, so whatever read its output got no more calls.

**Cause.** A hand-over is synced before it is made, so the inbox answers 500 while syncs fail, and 507 on a full disk. Followers asked again only after a lost connection or a 503.

**Fix.** They also ask again after those two, and say so at most once a minute. The same receipt is shown, so nothing is printed twice.

**Test.** `TestInboxFollowerOutlastsAPassingDiskFault`. **Cost.** A follower of a disk that never recovers waits, as it does for a node that never returns.
