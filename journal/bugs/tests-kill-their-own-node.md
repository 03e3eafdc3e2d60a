# A test killed its own node on a busy machine

**Found by** a run of `.ci/run`, which failed in `TestNoResidentBehindOneRouterIsRefused` with "no node answers". The same commit had passed half an hour before.

**Cause.** The commands' tests end any command after two minutes, as a guard against hangs. That also held for nodes, which are meant to run on. This test gives its crowd five minutes, and needs about 20 s of an idle machine. Beside the long simulations it needed over two, so the guard killed a sound node, and the crowd dialled in vain until its own time was up. On two cores with 24 busy loops, the node was killed at 120 s in the same way.

**Wrong guess.** That the new turns for readers had stalled the shelter. `BenchmarkRouter` takes 21 s here and 22 s at `8177236a`.

**Fix.** The test's helper was wrong. A process now lives as long as its test, and the two minutes bound each wait for it: for its next line, and for its end after a signal. The crowd's size, checks and five minutes are as they were, and running out of those now fails the test by itself. `.ci/run` also runs the long simulations after the tests of real nodes, and no longer beside them.

**Test.** `TestNoResidentBehindOneRouterIsRefused`, under that load.

**Cost.** The check `full` takes about two minutes longer. The node is unchanged.

**Review,** by a model that had not written the change. No test asks less: the guard was never a check of speed, and the crowd's test now also fails when its time runs out. But the guard had bounded more than the two waits that it kept.
The stream in `givenup_test.go`, the read of the TAK server and every plain request to a node could hang until `go test` gave up, which names no cause and leaves the nodes running.
The first two now have the two minutes again, as do two waits that never had a bound. Any process ends 10 s before `go test` would give up, which covers the plain requests.
