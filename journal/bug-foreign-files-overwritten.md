# A start in another program's folder writes over some of its files (open)

**Found by** a model tester, with a wrong `--data`. Files named `format`, `index`, `checkpoint`, `runs` and `home` were replaced. With a file named `log` too, the node refuses to start.

**Cause.** `salvageSalt` asks for a key beside the files only if a segment of the log has bytes.

**Not attempted.** To ask that of every name would also refuse a node's folder from which the log and both keys have been removed, which starts today.

**Test.** `TestStartInAnotherProgramsFolderWritesOverNothing` is expected to fail.
