# The library's two ways to read

## Cancelling a Take

The node syncs "handed over" before it hands a batch over. If a cancelled `Take` just returned the
context's error, a batch in that sync would be skipped with no crash at all, and every timeout would be a
chance to lose one. I considered keeping such a batch for the next caller, but that is a second inbox in
memory, with its own rules for receipts. Instead a cancelled `Take` waits out the one sync and returns the
batch. With that wait removed, `TestCancellingATakeLosesNothing` fails in a tenth of a second.

As first written, the keeper reported a skipped batch only with the next message, which on a quiet mesh is
never. A gap now gets an empty batch of its own.

## Viewers have no queue

A channel for each viewer needs a rule for when it fills: block the node, drop messages, or drop the
viewer. `Follow` has a cursor instead. It reads the store 64 messages at a time and waits for the next
sync, so a stalled viewer costs one page and misses nothing. The price is that each viewer reads each
message for itself.

## A wrong guess about the scrub

My first test of a corrupt record claimed that only the scrub could find it. It passed with the scrub
removed, because opening the folder found the damage first. The second corrupts a running node, and failed
9 times in 32 with one fetch too few. I blamed a race in reading the counter, and logging showed that was
wrong. Catch-up goes newest first, so the record had sometimes arrived last and was still in the store's
memory, and the store had mended the file from there. History was whole after a restart. The test now
makes sure that the record arrives first, and keeps its assertions.
