# A dispatch script's "resolved" undid the operator's close

**Found by** a model tester. The operator ran `floodlight close`, the desk's script then reported its boat done, and the call was open again everywhere.

**Cause.** The command and a script with no `device` are one helper, and only a helper's last word counted.

**Fix.** `resolved` no longer takes back a trusted `close`. `withdraw` and `on_my_way` still do: the first is how `7fbccfa` undoes a close, and the second says that the call needs a crew.

**Tried first,** on paper: a `device` for the commands. Nodes of `7fbccfa` would then never see the undoing of a close from before the upgrade.

**Test.** `TestLifeOfACall`, `TestAnyOrderOfArrivalGivesTheSameResult`. **Cost.** Older nodes still show such a call as open.
