# Sparing the latest message put a withdrawn order back in force

**Found by** a tester, a model, on real nodes. A catch-up brought the withdrawal and then the order. Under a limit that own messages filled, only the order stayed.

The cause, the fix and the test are those of [the reopened call](latest-outlasts-its-end.md). It was never released.
