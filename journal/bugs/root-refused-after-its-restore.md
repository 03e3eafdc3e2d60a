# Root's node was refused after root had restored it in another's folder

**Found by** a model tester (`root_after_restore`).

**Cause.** `restore` gives what it writes to the folder's owner, and [root may not run a node whose files are all another's](root-locks-service-out.md). A container that runs as root on a user's volume meets both.

**Fix.** A restore cannot tell who will run the node, so it leaves the choice as it was. If root could have run one there before, as in a new folder, it leaves the empty file `.open-to-root`. The first node that another user starts there removes that.

**Test.** `TestARestoreDoesNotChangeWhetherRootMayRunTheNode`, which failed before. It checks this only where it runs as root.
