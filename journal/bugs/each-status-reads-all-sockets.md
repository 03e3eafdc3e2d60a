# Each status at an office read the table of all sockets

**Found by** a model tester (`status_rate`): with a connection for each, statuses fell from about 700 a second to 112 in one run, which is under the promised 200. No release had this.

**Cause.** The connection's user was sought in `/proc/net/tcp`, which also has every connection closed in the last minute.

**Fix.** The node asks the kernel for that one socket, and reads the table only if that fails.

**Test.** `TestAConnectionsUserIsFoundWithoutReadingEverySocket`.

**Cost.** A second way to find the user, since a kernel may lack `sock_diag`.
