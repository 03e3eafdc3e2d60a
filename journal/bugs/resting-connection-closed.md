# A request met a connection that was closed to make room

**Found by** the outside check's act `burst`, in 1 of 20 runs on a starved machine: a take got EOF after 9 ms.

**Cause.** At the cap the doorman closed the connection that had waited longest, and that was often one that rested between two requests. Its client could be sending on it at that moment.
The node had not read the request, but the client cannot know that, and few HTTP libraries repeat a POST. The record does not name the connection, so this is inferred: a take queues for nothing that is shed so fast.

**Fix.** Up to 64 resting connections neither count towards the cap nor are closed. They come out of the same quarter of the limit on files.

**Weighed.** Sparing the newest few does not help a client that takes many from its pool at once. Sparing them within the cap leaves no room for an SOS beside the viewers and the waiting statuses.
To have the check's client repeat the request would also hide one that the node had read and dropped.

**Test.** `TestAConnectionThatRestsIsNotClosedToMakeRoom`.

**Cost.** Up to 64 more open files. With more resting connections than that, and on the address of `--https`, whose browsers repeat by themselves, the race remains, as HTTP allows.
