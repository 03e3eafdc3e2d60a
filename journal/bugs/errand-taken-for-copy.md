# Failed reads made a node report a copy of its folder

**Found by** a model tester, in [the fix for long read errors](long-read-error.md).

**How it showed.** After 10 s of EIO while a newcomer caught up, a desk said `shared_key`, and told its operator to remove an identity. There was no copy.

**Cause.** The desk denied its own messages, was given an errand for them, and fetched them from a third node. The watch for copies took any message that reached the checker for one that the node lacked.

**Fix.** A message that the store holds shows no copy.

**Test.** `TestOwnMessageThatComesBackOnAnErrandIsNoCopy`, and the tester's script.

**Cost.** None.
