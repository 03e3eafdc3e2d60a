# A stalled log stopped the radio

**Found by** a model tester. After Ctrl-S in its terminal, a node linked with nobody for 65 s, and ignored SIGTERM.

**Cause.** Lines were written on the radio's goroutine, under the node's lock, and in the HTTP server's accept loop.

**Fix.** All output of `floodlight node`, and the mobile binding's `Logger`, goes through a queue of 256 lines that drops, and later says how many.

**Tests.** `TestNodeOutlivesItsLog/stalled`, `TestAStalledLogDropsLinesAndSaysSo`. **Cost.** Lines that are still queued at a crash are lost. A stop waits up to 4 s for a stalled log.
