# The lan radio: who is on a link, when a byte has left, and broken networks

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
| Drained once written and within 32 KiB of the acknowledgements | Chosen at first, and released at 04a729d. Acknowledgements ride on other records, and need one of their own only every 16 KiB. |

To check it I limited a veth pair to 2 Mbit/s with a 2 s queue (`tc ... tbf`), left the nominal rate at
50 Mbit/s, and gave one node 5 MB of backlog for the other. The link carried 1.9 Mbit/s, its round trip
was 148 ms, and no message came twice. Three SOS sent into that backlog showed in the other node's history
after 0.31, 0.30 and 0.23 s, polling included.

That window held a path of 10 Mbit/s and 600 ms to 0.5 Mbit/s. Once the node measured each link by its own
acknowledgements, it was a second and worse controller, so it went in 9f2476c and the first option took its place.
On that path, with 8,000 status of 1,000 bytes in 40 s and the same node, the old driver saved 2,208 and the
slowest took 27.3 s. The new one saved all, in 26.4 s. With the node's next changes the slowest took 1.0 s, in three
runs of three. The conformance test's bound on hidden bytes went from 64 KiB to 16 MiB with it.

## A weak port

One node sits behind 64 kbit/s with a 300 ms queue (`tc ... tbf`), and four fast ones send 100 status a second. The
figure is the slowest of 12 SOS to the weak node. Most runs take 1 to 5 s, and some fall into a state that lasts:
four TCP flows overfill the queue, one backs off past the 5 s of a link's patience, and its replacement begins
with a burst of 40 KB from the node. These are the runs that took over 30 s, summed over several builds of the
node up to 7f5e68c, on a busy machine whose default congestion control was BBR.

| option | over 30 s | worst |
| --- | --- | --- |
| None | 13 of 78 | 100 s |
| `TCP_RTO_MAX_MS` of 1 s (chosen) | 11 of 104 | 82 s |
| The same, and Reno | 1 of 30 | 35 s |
| The same, Reno, and a patience of 20 s | 4 of 58 | 38 s |
| The cap, and CUBIC | 1 of 12 | 36 s |
| A cap of 2 s, and Reno | 2 of 12 | 43 s |
| Reno alone; CUBIC alone | 1 of 10; 1 of 12 | 38 s; 48 s |
| A patience of 20 s | 4 of 10 | 64 s |
| `TCP_THIN_LINEAR_TIMEOUTS` | 3 of 6 | 88 s |
| `TCP_NOTSENT_LOWAT` of 2 KiB | 1 of 6 | 53 s |
| Segments of 536 bytes | 2 of 8 | 45 s |
| No probe in the dial | 3 of 14 | 101 s |

No option of the driver's cures it. The cap's first 22 runs had no miss, and I took it for the cure; so I had with
small segments, after 8. Its gain in misses is within the noise. It stays because the weak node dialled a quarter to
two fifths less in each of three side-by-side trials. The rest lies in what the node sends on a new link.

Reno is left out because it would cost a long, lossy path much of its rate, which I could not measure: the
kernel here has no `netem`. For the same reason the cap is untried on a real round trip over 1 s, where it
must repeat some packets. Kernels before 6.15 ignore it.

## Broken networks

**A dead router** leaves old leases, self-assigned addresses and none, side by side. Linking those over IPv4 would
take routes or per-interface sockets at both ends, and differs by system. Link-local IPv6 needs neither, so discovery
runs over both, and the IPv4-only case gets a warning. IPv6 has no address translation to keep the internet out, so
public callers are ignored unless `--listen` asks for them.

**Only TCP.** A named peer's beacons go over one lasting connection. Scanning the subnet to find unnamed peers was
rejected: it looks like an attack.

**Vanishing packets** let a link come up, and then jam it at its first long message, again after each redial.

| option | result |
| --- | --- |
| The kernel's MTU probing | A setting of the whole machine, so not ours to change. |
| Always 536 bytes | The simplest, but 1.78 Mbit/s of 2 through `tbf`, against 1.91 with no limit. |
| Always 1,220 | 1.90 Mbit/s, and enough for any IPv6 path, but not for every IPv4 one. |
| Shrink after a link has jammed | Only one end sees the silence, and only the end that dials can set the size. |
| 1,220, and a probe in each dial that falls back to 536 | Chosen. It keeps no state, and costs a round trip and 2.4 KB a dial. |

Go's listeners use Multipath TCP by default, and such a socket refused the retry option, so that is turned off.

## Discovery

Multicast rather than broadcast, because it works on loopback, so nodes on one machine meet with no
network at all. TCP and UDP share a port, so a beacon needs no endpoint inside it. A named peer answers
with a datagram of the same size, which lets one side suffice and gives no amplification.

Thirty `floodlight node` processes with default settings, each in its own namespace on one bridge, were
one cluster at the first look, 5 s after the start. They had made 92 dials by 15 s, for 88 links, and no
more by 50 s.

## An adapter that is plugged in again

It comes back with its old name and address, and a new index. A link-local IPv6 address means nothing without the index, and
of six ways to use one, three never recovered within the test's minute. The kernel ties a socket that is bound to such an
address to the old index for good. Go's `net` turns names into indexes by a list that it keeps for 60 s. And a zone given as a
number names an adapter that is gone. Discovery, which I had suspected first, was sound, since it goes by fresh indexes.

So addresses are kept by name, and get the present index at each use. For the bound port, one option was to listen on every
address and turn away callers of other interfaces. That needs no new sockets, but `--listen` would no longer keep the port
shut elsewhere. Instead the radio looks at the index once a second, and binds again when it has changed.

## Timings and edge cases, at `e0e69ee6`

| the network | the radio |
| --- | --- |
| has lost its router, so machines have old leases, self-assigned addresses or none | Links over link-local IPv6, which each interface gives itself. |
| the same, with IPv6 off | Links between two that run Linux 5.7 or later, by [a second port](../../docs/engineer/wire.md#the-lan-radio) that bypasses their routes, unless one drops the other's packets (`rp_filter`), or only one has the other in its subnet. A machine that has the same subnet on two segments links on only one. |
| comes and goes with an adapter that is unplugged | Follows it by its name, also for a link-local `--listen` or `--peer`. |
| is slow to answer, as behind a full buffer | Links, with round trips of up to 3 s. From 2.5 s the first dial fails. From 2 s, or from 0.6 s if it takes no calls or is busy and also has near neighbours, messages are late at a node that more depend on than it has slots, so raise its `--max-links`. |
| passes TCP and no UDP | Links with `--peer`, after 3 s. |
| drops large packets without a word | Links, if packets of 576 bytes pass. If those of 1,280 bytes do, one end must run Linux. If not, and the end that dials does not, the link carries only 480 bytes in each round trip. |

| | |
| --- | --- |
| Beacons | Once a second, to 239.255.70.76 and ff12::4746, port 4746, on each interface. Also to each named peer, which answers; over TCP while it answers no UDP. |
| Interfaces and names | Listed again every 3 s, and resolved again every 10 s. |
| Dead links | A link with nothing to say sends a keepalive. One on which no byte comes for 5 to 6 s ends. Where the nodes [send no pulses](../../docs/engineer/protocol.md#upkeep), there are none, and TCP ends the link after 12 s with no answer. |
| Loss | On Linux 6.15 and later, TCP waits at most 1 s to repeat a packet, or a round trip and a quarter if that was longer when the link was made. A weak, full path can still drop a link, which costs a dial. |
| Packet size | On Linux, TCP segments are held to 1,220 bytes. Each dial sends one both ways, and after 2 s and two round trips without an answer, or 7 s at most, tries 536. Other systems try again, and then pace the link. |
| Other subnets | While it hears a beacon from outside its own IPv4 subnets, a node on Linux also listens on a free port of each interface, which takes calls only from that segment. Its beacons go to port 4745 of the same group. A `--listen` that names a host turns this off. |
| Back-pressure | Frames count as `Drained` once the kernel has them. The node bounds what lies beyond by its own acknowledgements. |
| Limits | Frames of 4,096 bytes, beacons of 32, 1,024 neighbours remembered at 4 endpoints each, 64 sightings a scan, and 64 handshakes under way for 8 s each. |

### On a battery

The radio asks Linux, macOS or Windows at least every two minutes whether the machine runs on a battery. A phone always does. Only the answer on Linux is tested, on made-up files.

- Links outlive a program that is paused, at either end, as long as its system answers TCP.
- Once its links have not changed for 15 s, the radio scans and beacons every 4 s. On Linux and Android, beacons wait in the kernel until then. Elsewhere each one wakes the node.
- An idle node with four links wakes 0.35 to 0.45 times a second, whether its neighbours have batteries or wires. That counts the fiftieths of a second in which any thread ran, over 40 s on loopback. No battery's life has been measured.
- A neighbour of an earlier release still needs keepalives. Two of them wake the node 4 to 13 times a second, and their links do not outlive a pause.
