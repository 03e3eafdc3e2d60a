# Another user read the desk's token from its sheet

**Found by** a model tester (`other_user_reads_desk_token`): `nobody` took it from `/sheet/desk`, and sent a verified order.

**Cause.** The check of a connection's user left out every `GET`.

**Fix.** That sheet needs the node's user, root or the desk's token.

**Test.** `TestAnotherUserNeedsTheDesksTokenToReadItsSheet`.

**Cost.** Where the node is the service, a clerk needs `sudo` once to open that sheet.
