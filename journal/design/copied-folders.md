# Two nodes from one folder

Two devices that were set up from one backup never linked, never warned, and each showed the other's SOS as its own.
They shared two keys: the radio's, so each took the other for itself, and the one that signs messages.

The difficulty is that a copy, a move and a restore leave the same bytes. A restore must keep its key: a retried send
is the same message only under it, a caller can cancel only with it, and a county's trusted key must outlive its laptop.

| option | why not |
| --- | --- |
| A new key whenever the path or machine differs | Deterministic, but a county that restores onto a new laptop silently stops being trusted. |
| A new key if the folder it came from still exists on this machine | Passes the test on one machine. Real copies are on two. It also rekeys a backup that is started beside a damaged original. |
| A new key at any own message that the folder lacks | That is just what a restore gets back from the mesh. |
| Whoever hears the other takes a new key | The original can lose its key to a copy, and a caller can lose the key to her open call. |
| Warn and do nothing | Twenty tablets from one image stay one sender for ever. |

What was built splits the problem by what a wrong guess costs.

- **The radio's address and the key proven on links cost nothing to change.** They are derived from the folder's secret
  and its whereabouts, with no state, so copies always link. I first meant to use the machine id alone; cards cloned from one
  disk image share it and the host name, and differ only in their network cards.
- **The page does not go by the key at all.** A call is a browser's own if that browser sent it, which a node that serves several phones needed anyway.
  I thought that was enough, and the reproduction showed otherwise: what programs send names no browser. That is now the node's own only if it did not come over a link. The cost
  is that a restored node does not pin a call that a program sent after the backup, which is the safer mistake.
- **The signing key changes only on evidence, and only where nothing depends on it.** The evidence is a message under the node's key, dated after
  its start and its last send. The folder yields only if the key was neither made nor used where it now is. In a fleet from one image,
  the first send makes every other running copy yield.

Left over: an original and a copy that have both sent keep one key, and warn. A copy that was off while the other sent
cannot tell those messages from a restore's, and waits for the next. The date is the one use of a clock. One that is years wrong
makes the node miss a copy, which is the safe side; one that is only minutes behind just after a restore elsewhere can cost it the key, which is why the old one is kept.

## The original lost its key

One digest of path, host name, machine id and cards stood for both the radio's address and the key's home. It was too keen for the home: a new host name, a `mv` or a USB adapter made the original a copy,
and it gave up the key when a spare first sent. And it was too dull for the address: two containers from one image agreed in all four, and never linked.

So there are two now. The address takes in the boot and the namespaces, since a change costs nothing. The home is several facts, compared one by one, and includes the folder's inode, which a rename keeps.

A folder that is moved to another disk is still byte for byte a copy that has sent nothing.

| option | why not |
| --- | --- |
| A folder that holds own messages never yields | An image that has sent one test message makes twenty tablets one sender for ever. |
| Yield only to the original | A message cannot say where it was signed: a keyed one must be the same wherever it is retried. |
| Yield, and still sign amendments to old calls with the old key | Built. She can end her call, and her next one has a key of its own. A desk's new notices need the old key too, so a node that trusts its own key never yields. |

The false alarm after one damaged record was a slip: the time of the last send was noted before it was set, so it was always zero. Mending only that would have hidden two copies that both send every second.
The last send now matters only once there has been damage.

A damaged key used to stop the node, to protect the identity. A second copy protects it better, and with both gone an SOS under a new key is worth more than none.

## What came from a neighbour

A message under the former key is either the copy's, or an amendment that was signed here. Both were stored with no flags, so `Passed` guessed from the body, a call of the copy's
could show as this phone's, and an amendment counted as another phone's message: thinning could give it up, and after a restart it never showed as passed.
A third flag would have been ignored by older programs, and so needs no new version, but none was needed. The late flag already meant "from a neighbour" under the present key, and now does under both.
Records from before have no flag, and count as passed once a later link has caught up.

## Later

A [copy that was off](../bugs/off-copy-ends-call.md) while the original called, and a [second change of key](../bugs/second-key-change.md), have entries of their own.

## The exact rules

A copy of a data folder has the original's key, and cannot tell at first that it was not moved or restored.

| what happens | result |
| --- | --- |
| A folder is moved or restored, anywhere | It keeps its identity. Its radio has a new address at another path, on another machine, and after Linux has booted. |
| A script says `resolved` of a call under its key that this folder never saved | That is the caller's word only if the folder was damaged since, or restored in its place with its file `identity`. Otherwise it is a claim. `cancel` always ends the call. |
| Two copies run at once | They link and exchange messages like any two nodes, even on copies of a whole Linux machine or container. |
| A copy that has sent nothing hears the other send | It takes a new identity at once, and logs that. `Status().Former` lists the old keys, with each of which it still signs a retry of what this folder sent under it, and what `Meanings` says is the sender's own amendment. So a caller whose folder was moved to another disk can end her call, and a helper there cannot. |
| A folder that has left its key's home, or has ever had `SharedKey`, answers a message under that key which it did not save | What `Meanings` says is a helper's word is signed with a second key. So a script's `resolved` is only a claim there, also if the call is the folder's own and was lost in a restore to another place. Its `cancel` and `update` still count. |
| The original, a copy that has sent, or one that trusts its own key hears the other send | It keeps the key, since its calls and notices need it. It logs a warning, and sets `SharedKey`. To part them, stop one and remove its file `identity`. |

A folder is the original if it is on the machine where its key last signed, and is the same folder under any name, or has the same path and host name.
On Linux a machine is known by its id and by any one of its network cards. Phones may show neither, so keep an app's folder out of the system's backups.

A message counts as another copy's only if it is dated after the node's start, after any send that damage may have cost it, and at most 10 minutes ahead of its clock. Its [age must agree](../bugs/slow-clock-restore-takes-new-key.md).
A reply with no `seq` must be dated 10 minutes later than that, since the node itself dates a burst of those ahead.
So an application should know its own messages by the ids that `Send` returned, and not by `Origin`.
