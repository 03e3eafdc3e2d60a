# Any user of the desk's machine spoke as the county

**Found by** a model auditor, and a model tester (`local_user_speaks_as_county`): `nobody` sent a verified order.

**Cause.** With no token, whoever reached loopback had all of the node's power.

**Fix.** On Linux the node looks up who owns the other end of the connection, in `/proc/net/tcp`. Every message passes one check on its way to the node. Another user cannot send a notice or a desk's act, and at a node that trusts its own key only a caller's words, unless she has the desk's token.

**On the way.** The table lists a socket that has been closed as root's, so a row with no inode does not count.

**Test.** `TestAnotherUserCallsForHelpButDoesNotSpeakForTheOffice`.

**Cost.** Clerks at a desk that runs as the service need `sudo`, the desk's sheet or a token. A Linux that hides that table is as before. Any user can read, as anyone in the mesh can.

## Windows and macOS

Windows names the process at the other end (`GetExtendedTcpTable`), and so its user. On macOS and the BSDs `lsof` does. A look-up is believed only once it has known a connection of the node's own for its own. So where it does not work, all is as before, and nobody is shut out of her desk.

**Test.** `TestTheSystemTellsTheNodesOwnUserFromNobodyKnown`, which CI does not run. **Neither system itself was run.** The code for `lsof` passed that and every `TestAnotherUser...` when built for Linux. That for Windows passed it under Wine 8, with no second user. Wine names no owner for an IPv6 socket, so the belief is kept for each address.

**Cost.** On macOS, one run of `lsof` for each connection that calls, acts or takes the inbox. It shows others' sockets only to root, so root counts as another user of a node that is not root's. There and on Windows, all other users may count as one.
