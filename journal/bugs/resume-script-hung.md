# A tester's script that resumes around a power cut hung in 1 run of 8

It is no bug of the product. Under load it hung in 2 runs of 6 more.

**Cause.** The script kills the node while `strace` delays its syncs, and at once asks `strace` to detach. In the hung run that was read, the script waited for `strace`, the node's first thread was a zombie,
and its other threads were held in a tracing stop with SIGKILL pending. The node had been killed, and was not yet started again.

**Check.** A copy of the script that kills `strace` instead passed 18 runs of 18, six at a time.
