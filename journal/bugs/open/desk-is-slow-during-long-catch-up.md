# A desk is slow during a long catch-up

**Status.** Open: speed

**For users.** While a desk takes in millions of messages over a fast network, an act can take 2 s.

**Tests.** None; `bench/desk catchup`.

**Notes.** While a desk takes in 10 million messages, [its slowest triage](../../design/long-history.md#ten-million-with-all-four-rules) takes 0.9 to 1.6 s, for an aim of 1. It takes up to seven turns at the index, and then waits for a sync.
