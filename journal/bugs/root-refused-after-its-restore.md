# Root's node is refused after root has restored it in another's folder

**Found by** a model tester (`root_after_restore`).

**Cause.** `restore` gives what it writes to the folder's owner, and [root may not run a node whose files are all another's](root-locks-service-out.md). A container that runs as root on a user's volume meets both.

**Fix.** None, and none was tried: a restore cannot tell who will run the node. The refusal names `chown -R`, as the changelog does.

**Test.** None. This is a cost of that check.
