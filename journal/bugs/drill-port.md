# A drill's port took traffic from anyone

**Found by** a model, by reading. Whoever knew the scenario and the list of hosts could speak as a machine: say that it was ready, send radio traffic, or write its journal.

**Fix.** Each start of a machine draws a secret, and shows it with every request. A machine that sees a new one asks the caller's own entry in `--hosts` whether it is theirs (`fleet/pass.go`).
A check of source addresses would shut out honest machines that have several, or sit behind a router. A shared token would protect only those who set one.

**Test.** `TestOnlyTheListedMachineSpeaksAsIt`.

**Cost.** One more request for each pair of machines that talk, and each start. Every entry must be reachable, and all machines must run this version. Nothing is encrypted, so whoever can listen in learns the secret.
