# The lan radio: who is on a link, and when a byte has left

## Who is on a link

A dial from an address that is already linked tells a node that its old link may be a ghost. So anyone
who can claim an address can attack good links. These options were weighed on paper; only the last was built.

| option | why not, or why |
| --- | --- |
| Sign a challenge, then plain TCP | A stranger can pass the handshake between two honest radios and then keep the connection. |
| `crypto/tls` | Its Write blocks, or breaks the connection at a deadline. `Flush` runs under the node's lock, so every frame would need a second goroutine. |
| Noise IK | One round trip, but its first message can be replayed, and that message would raise `Asked`. |
| Noise XX, with our own records | Sealing is a plain function of bytes, so `Flush` can seal and write at once. It costs 19 bytes a record, and 1 or 2 a frame. |

The address is the hash of the Noise key, so there is nothing to look up. That key is apart from the one
that signs messages, because the radio is made before the node opens its folder. Beacons are not signed:
a signature check for each would cost more than the rest of an idle node, and would not stop a replay from
another endpoint. A radio keeps four endpoints for an address, and the one that worked last cannot be
pushed out.

## When a byte has left

The node puts SOS first only within its own queue, and learns from `Drained` when to hand over more.

| option | result |
| --- | --- |
| Drained once the kernel takes it | Tried by raising the limit below to 32 MiB: the conformance test's stalled receiver fails it. An SOS would wait behind all that the kernel holds. |
| Small socket buffers, or `TCP_NOTSENT_LOWAT` | Not built. They differ between systems, and the second does not see the receiver's buffer. |
| Drained once the peer acknowledges it | Not built. The node's 8 KiB window would then be stop-and-wait, about 20 Mbit/s at a 3 ms round trip. |
| Drained once written and within 32 KiB of the acknowledgements | Chosen. Acknowledgements ride on other records, and need one of their own only every 16 KiB. |

To check it I limited a veth pair to 2 Mbit/s with a 2 s queue (`tc ... tbf`), left the nominal rate at
50 Mbit/s, and gave one node 5 MB of backlog for the other. The link carried 1.9 Mbit/s, its round trip
was 148 ms, and no message came twice. Three SOS sent into that backlog showed in the other node's history
after 0.31, 0.30 and 0.23 s, polling included.

## Discovery

Multicast rather than broadcast, because it works on loopback, so nodes on one machine meet with no
network at all. TCP and UDP share a port, so a beacon needs no endpoint inside it. A named peer answers
with a datagram of the same size, which lets one side suffice and gives no amplification.

Thirty `floodlight node` processes with default settings, each in its own namespace on one bridge, were
one cluster at the first look, 5 s after the start. They had made 92 dials by 15 s, for 88 links, and no
more by 50 s.
