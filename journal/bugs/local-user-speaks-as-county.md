# Any user of the desk's machine spoke as the county

**Found by** a model auditor, and a model tester (`local_user_speaks_as_county`): `nobody` sent a verified order.

**Cause.** With no token, whoever reached loopback had all of the node's power.

**Fix.** On Linux the node looks up who owns the other end of the connection, in `/proc/net/tcp`. Every message passes one check on its way to the node. Another user cannot send a notice or a desk's act, and at a node that trusts its own key only a caller's words, unless she has the desk's token.

**On the way.** The table lists a socket that has been closed as root's, so a row with no inode does not count.

**Test.** `TestAnotherUserCallsForHelpButDoesNotSpeakForTheOffice`.

**Cost.** Clerks at a desk that runs as the service need `sudo`, the desk's sheet or a token. Other systems, and a Linux that hides that table, are as before: only Linux could be tested. Any user can still read, and empty the inbox (`TestKnownBugAnotherUserEmptiesTheInbox`).
