# A restored full node did not get its own older call back

**Found by** a model tester, as a lead. A node saves a call, is restored from an earlier backup, and has missed more than it can keep since the call. The call stays at its neighbours and desks, but not in its own history.

**Cause.** A catch-up takes the newest that fit, and only the keys of the rest. A key does not name its origin.

| option, on paper | why not |
| --- | --- |
| Fetch every missed SOS, and keep only its own | Each small newcomer would carry the mesh's whole history. |
| [Recall](fast-clock-hides-present.md) by sender | The call is further back than the node can keep, so a neighbour would read its whole log. A node cannot tell a restore from a restart unless its application shows a receipt, so that would be at every start. |
| An index by sender | This would mend it. It is a new part of every store, for this and for deep slow clocks alone. |

**Fix.** The second, made slow enough to do at every start. A full node that has done without any message [digs](fast-clock-hides-present.md#deeper-than-a-recall) through its neighbours' histories, and fetches at once what it finds under its own keys.

**Tests.** `TestRestoredFullNodeGetsItsOwnCallBack`, and on real stores `TestForgetfulPhoneDigsUpAnOldCallAndItsOwn`.

**Cost** and limits are those of digging. The call comes after a second or more for each 512 KiB before it in the neighbour's history, times the neighbours.
It does not come if its time is forgotten and the list of senders has overflowed past it.
