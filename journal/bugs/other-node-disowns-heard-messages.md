# `restore --other-node` disowned the folder's messages that the backup had heard

**Found by** a tester (a model), with `other_node_disowns_what_backup_heard.py`, `other_node_gives_up_own_sos.py` and `other_node_loses_what_full_backup_gave_up.py`. `8177236a` has it too.

**How it showed.** A caller's update and cancel counted nowhere, a retry became a second call, and a full node deleted its own SOS. If the backup had given them up, they went at the first start.

**Cause.** `adopt` skipped any message whose key history had, though history had it as another's, and the file of own messages was then deleted.

**Fix.** That key is taken out, and the message is written again as the node's own. So are the replies that were kept with it, or a call would have outlived its end.

**Tests.** `TestOwnMessagesStayOwnInAHistoryThatHadOnlyHeardThem` and `TestRepliesToOwnCallsOutliveAHistoryThatHadGivenThemUp`.

**Cost.** Those messages move to the end of history, so followers start over. In a folder near its limit, others' oldest go to make room for them: with own messages at about a third of 4 MB, 116 of 302 SOS went in one run, and none before the fix.
