# Version 3 of the link: the last break

**Problem.** Version 2's hello had one length, so a node inferred a neighbour's release from its silence. That took 536 lines of `pipe`, and hooks in `catchup`, for peers that take no calls. A new bit in a message's head got its sender banned. Shared air, lines and admission all need new things said on a link, and no phone has the app yet, so a break will never be cheaper.

## What changed

| | Why this form |
| --- | --- |
| The hello ends in tagged parameters, which the proof covers | With them any record can change between two nodes that both name the tag. One dated number was the other option. It cannot say "this node lacks that feature", as a small radio may need to. |
| Three spare bits in a message's head | The one thing that no parameter can negotiate, since a message crosses nodes that its origin never greets. The id and the signature cover them, so they are kept. |
| Bits above a message's age, and bytes after a pulse, are ignored | A mark for one hop costs one byte, and needs no parameter. |
| The LAN's datagram ignores unknown flags | It is sent before any hello. |
| Type 13 is free again | Standing orders moved to a flow kind, at the same size. |

A link's first frame has as many bytes as before, since the parameter for compact bodies replaces a record of its size.

## What did not

- **The record's header.** A wider type would cost a byte on every short record. Two types and over 220 flow kinds are free, and a flow kind costs one byte more than a type.
- **The radios' handshake and datagrams.** An earlier node must hear the new beacon, or it could not log why it has no link.
- **Packing.** Its two bytes have no room for the spare bits, so such a message goes whole, at 35 bytes more. A release that sets one on most messages should add a parameter for a wider form.

## What was deleted

Tours, errands, standing in for a neighbour that takes no calls, and the flag that said that one does. Every link now takes calls from its start, so a pipe puts the standing calls to a new link at once, a round trip sooner.

Still there, since they also guard against a neighbour that never answers: the empty *kept* at a link's start, giving up on recalls, and pulses for an advert with no period.

## The check of an upgrade

The act `upgrade` took eight nodes through a mixed mesh. It now records a wire between two releases as cut, while the wire still passes their beacons. The verdict's rules are unchanged. So every promise is owed within each release's islands, no link may join the two, and all is owed everywhere after the last upgrade. Both releases must also name the other's version in their status. The one thing lost is the comparison of all desks halfway, which `-mixed` restores for two releases of one version.

Its first run broke reach. A node that remembers a neighbour's last beacon dials it after its change of release. Each then banned the other's address for a minute, which outlasted the second one's upgrade. A hello of another version now closes the link with no ban: `TestNeighbourOfAnotherVersionIsNotRefusedOnceItIsUpgraded`.

## What was written only for old readers

| code | outcome |
| --- | --- |
| A desk's close of a call that only a proof has ended | Deleted. |
| A follower's way round a node that knows no bookmarks | Deleted. |
| Newer acts written as a `withdraw`, and `was_at` repeated in words | Kept. A message's id is the hash of its body, so another form would make a second message of each act that is retried across an upgrade. The readers must stay for stored messages in any case. |
| The older marks of a follower's cursor | Kept. Programs have stored those cursors, and would start over. |
