# Strangers relay, and are not believed

## The problem

A model tried `d15e774e` as a county would, with default settings.

- A new node had a caller's name, her medicines and where she hides her key, 1.1 s after it started.
- It answered a call as "Boat 7", and the call moved to Taken, exactly as for the real crew.
- One key's 25 backdated calls, 4 KB in all, filled the desk's first page, above a call that the desk had triaged.

[The model](../../docs/engineer/threats.md#the-model-of-trust) was written before any code, so that it could be checked first. The table of options and the first reading are from then. [The second reading](#what-a-second-reading-changed) overturned some of them.

## Options

| question | chosen | not taken, and why |
| --- | --- | --- |
| What does the QR code hold? | Public keys one way, and the signed grant back | A ticket that the desk shows needs only one scan, but a photograph of it is a second crew, and two cut-off nodes cannot tell which is the real one. |
| How does a grant end? | By a revocation, which is final for that key | An expiry needs clocks, and a slow or fast one would unseat real crews in mid-flood. Revoking one grant, and not the key, leaves any that a second desk has made. |
| Which of a revoked crew's words stand? | Those that the revocation lists by id | A time can be backdated. So can a stamp, since nothing stops a key from using one twice. |
| Sealed to whom? | One key for the county, and one for each call | Sealing to each desk and crew adds 48 bytes for each, and a crew that is enrolled later could read nothing. A shared symmetric key would be on every caller's phone. |
| Is a call's key symmetric? | No: a pair, so that all sealing is HPKE's single call | A symmetric key saves 32 bytes on each later part, but needs our own rule for nonces across restores, and a neighbour could not answer in private. |
| Where is the sealed part? | In a second message | Within the call, random encryption gives each retry another id, and packet radio must carry it all or nothing. |
| A node's sealing key | Derived from its identity, and announced | Converting the Ed25519 key needs no announcement, but uses one key for two jobs, and is not in the standard library. |
| May a station read its guests' calls afterwards? | No. The call's key comes from her secret | A shelter's laptop stands in a public hall. |
| A volunteer over its ration | None of its own claims counts | "The first three" needs an order, which the sender would choose. This way a doubt leaves the call in Waiting. |
| Floods | Folded in the list | Proof of work delays an SOS on a flat phone, and costs an attacker little. Refusing unknown keys refuses every resident. |

## What an independent reading found

A second model read the first draft against the requirements, and made 14 findings. The model was changed for each, and those changes have had no second reading.

| my wrong guess | what it allowed |
| --- | --- |
| A stolen station only leaks secrets | It signs its guests' calls, so it could cancel them all, and the ends would outlive its revocation. |
| A station's grants and revocations are harmless | It could grant to a real crew's key under its own sealing key, revoke that crew for good, and make a thousand volunteers with a ration each. |
| The desk's sheet is as safe as the desk | A photograph of it could grant itself every county's key, for good. |
| Taking a desk off the list is enough | It kept the county's key, and its honest revocations stopped counting. |
| Triage need only win within one danger | The sender chooses the danger too. |
| Revocations can be kept for ever | A stolen issuer could fill every node with them. |
| Binding the sealed words is enough | A sealed call's key could be copied to the attacker's own call, and the desk would open it for him. |
| One ration for a volunteer | An honest boat's fourth rescue undid its first three. |

It also found that a retry could make a second call, that an update could publish sealed words, that a lagging desk could give a new key to a revoked reader, and that gateways were left out.

Left for the building: the sizes of the rations, folds and shares, and whether calls from Meshtastic handhelds fold by handheld or by gateway.

## What a second reading changed

A third model read the revised text before building it. Most of what it changed was machinery that bought little.

| the model said | now | why |
| --- | --- | --- |
| Two scans: both public keys one way, and the signed grant back | One scan, of 80 bits of the key's hash | A claim counts wherever the grant has reached, and the desk has it first, so the holder need not carry it. A hash can be typed or read over a radio, which also replaces the request over the mesh. No signature inside a message is needed, nor a camera in the app. The cost: a crew that leaves before its phone has heard the desk is a neighbour to the nodes that are cut off with it. |
| A station marks its sheet's acts | No mark | Every release already refuses a guest's claim without the crews' token, so the station's signature says all that the mark would. |
| A desk's revocation is final | It can be undone, by a grant of the next `round` | A wrong click would have cost a shelter its key in mid-flood, and its guests their open calls. A desk that has not heard of a revocation still cannot undo it. |
| Each desk signs the others' revocations again | No | It would also have made a stolen desk's false revocations permanent. A desk that leaves the list now takes both kinds of word with it, as it does its closes. |
| Past its ration, none of a volunteer's claims counts | The desk is alarmed | A call's state would have depended on other calls, and on their order of arrival. An honest boat's fourth call would have undone its first three. |
| Only an enrolled crew's claim counts | So does that of a neighbour whom a desk has assigned, on that call | Otherwise a neighbour whom the desk had sent went overdue while on his way. |
| Under a revoked station, a guest's lower danger or new place needs her proof | Only her end does | An update is a plea, and to ignore one can lose a rescue. |
| Any revocation puts guests' ends in doubt | Only a desk's | A stolen station could have enrolled and revoked any shelter's key, to reopen its calls. |
| Grants have shares of their own on a full node | They are kept as ended orders are | That needs no change to the mesh, and no number of grants pushes out an order in force. |

## What building it found

- **An assignment names a crew by a hash of its key and device,** so a reader cannot tell whose key an unanswered job is under. A revocation therefore lists its crews. Sending an `unassign` for each job would not have been one step.
- **A revocation changes calls with no message about them.** Restarting the feed at each enrolment would have repeated every export. It is filed as a lapse, dated by the grant's arrival, so a rebuilt index works out the same. A CAP alert's name counts the speakers who are not believed, or two alerts with one name would differ.
- **A long revocation is several messages.** If the first part revoked, a station's ended calls would open until the rest came, and a retry would list nothing. So the part that revokes is the last.
- **What was stored before the upgrade** is marked in `trust/upgraded.txt`, by a place in history and a time. Neither alone is enough: a clock can be set back, and history can be wiped. In `cache/`, a restore would have lost the mark, and believed an hour of false claims.
- **Most desktop browsers cannot read a QR code,** so the page sends the camera's frames to its own node. The decoder was already a dependency of the tests.

## Tests and scripts that used unenrolled crews

Set-ups of real nodes now enrol their crews: the county's guide, `rescue`'s model test, `mobile`, the app's notifications, and the browsers' rig. Tests over a history in memory, whose subject is the arithmetic of claims among random keys, mark that history as from before the upgrade (`indextest.BeforeGrants`). `TestWhomANodeBelievesDependsOnlyOnItsKeysAndItsMessages` plays grants against the index instead.

The 20 fault scripts that mention a claim pass unchanged, and so do the 8 that name a station, with sealing on. The load recorder needed an adapted copy:

| it assumed | the copy |
| --- | --- |
| Any node's claim counts | A desk enrols each other node, and a wiped one again. A claim must count wherever the reader holds that grant. |
| A crew is listed by the name that it signed on with | Or by the desk's name for it, where the reader holds its grant |
| Each request can be found by a tag in its text | Callers ask for open words. A third add private details, so sealed parts travel through the faults, though nothing checks that they can be read. |
| Every body that the node wrote is a word of a call | Grants, keys and sealed parts are not |

Its author also wrote the change, so it needs a second reader. One run of 50 s, with 5 nodes under wipes and restores, kept every promise in 68,029 checks.
