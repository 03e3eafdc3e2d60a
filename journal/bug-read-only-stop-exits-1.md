# A stop on a read-only disk exits 1 (open)

**Found by** a tester, a model, in a record of requests under faults. After SIGTERM the node prints the disk's error and exits 1, where [the manual](../docs/cli.md) says 0. Nothing is lost. `a28b1ab` does the same.

**Cause,** going by the message: the store's last write fails, and the command returns that error.

No fix has been tried, and there is no test.
