# Readers of the index lost their place in the queue

**Found by** a model tester's reading of [a fix](hung-reader-holds-up-others.md) that was not yet released, and then shown by a test.

**Cause.** Each second, a reader left the queue to see whether a step had hung, and joined it again at the back. With a queue of over a second, later readers passed it again and again.

**Fix.** Readers are woken to look only once a step has lasted 10 s.

**Test.** `TestReadersKeepTheirPlacesInALongQueue`, which failed before. **Cost.** One timer for each of the two queues.

**On real nodes** the gain is likely, but not proved. `notices_stall_a_shelter` was run side by side on a machine with ten times more work than cores. In the four rounds in which polls timed out, 97, 225, 1,123 and 112 did before, and 2, 56, 1,807 and 48 after. At `8177236a` it was 0, 57, 565 and 34. In the other five rounds, none did.
