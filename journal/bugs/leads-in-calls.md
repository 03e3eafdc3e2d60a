# Three leads in calls that did not repeat

A model ran each five times, on real nodes of `050a0593`.

| lead | runs |
| --- | --- |
| `export --from end --follow` misses a change of trust across a restart | The node was stopped 0.05 to 3 s after the command began, and a key was removed. It printed the reopened call each time. Only its first request has a cursor that does not cover the trusted keys, and that does not wait. |
| A removed desk's receipts are not repeated before a restart | The other desk repeated them each time. Its herald starts again when trust changes. |
| A restored desk's alarm names an old call | After a catch-up of 30 old calls and a new one with a life in danger, the screen's news marked just that one. It used to go by `newest_call`, which is the last to arrive, and so was an old one each time. |
