# A gateway on a real modem

[The protocol](gateway.md) ran only in the simulator, where a body is random bytes, only SOS cross, and the modem holds one packet. [The guide](../../docs/county/gateway.md) says what a real one does.

## Decisions

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| Where does it run? | Beside the node, as a follower of its history, with a goroutine of its own | Under the node's lock, as in the simulator. A slow serial port or a long catch-up would then hold up the island. |
| What happens when the modem fails? | Each connection starts a new gateway from history. That is the restart path, which the simulator tests. 20,000 calls take 6.6 s on a busy machine, mostly to compress them. | Keeping the state. It believes that what it handed to a dead modem was sent, and would need a second way to recover. |
| How soon is a modem used again? | One that is not there is looked for every second. The newest 32 messages that waited go as news, and a gateway with history greets at once. A call left 3 to 5 s after the plug went in, and one came in 1 to 11 s, on a fake modem whose packets take no time. | Waits that double up to 30 s, with all that waited as history: 32 to 44 s. They still double for a modem that sends rubbish, or fails after it has sent. |
| Who shortens bodies? | A context-mixing arithmetic coder of 240 lines, primed on 60 made-up bodies | `compress/flate` with a dictionary, which I did not measure. Pieces are named by their bytes, and its output may change with Go's release. A binary form of the trailer would have to follow each new key, and give back the signed JSON byte for byte. |
| How much of the spare crosses? | One message at a time, at the gateway where it enters, while nothing else waits | Ranking it last and offering all. Twenty stations' reports alone are half of the channel, 40,000 check-ins are days of it, and a gateway that is never level learns less from each digest. |
| How long is a station's report kept? | Eight minutes, by its age on the channel, on which gateways agree to within seconds | For good: a new gateway would be sent a month's 29,000. By its date: clocks are wrong. Outside the digests' counts: I built that first, and 2 of 7 draws lost it at the first hop, since nobody knew to ask. |
| How is a call's end known? | By the index, which folds the call as a desk does | By the act alone. A stranger's `cancel` would then push a call to the back. |
| Does KISS need AX.25? | Always, at 16 bytes a packet | A bare mode for LoRa. One format serves every modem, and other users of a band can read whose it is. |
| Does Meshtastic relay? | No: packets have no hops left | Its flood repeats each packet up to three times, beside the gateways' own relaying. |
| Ten gateways hear one handheld | Each saves a call at once. It offers that after a random wait, unless another's has come. | Waiting before the save, which a crash would lose, and the island would wait for. |
| Can a handheld cancel? | No | Anyone can send in its name. |

## Compression

| Body, none of them in the sample | Bytes | Squeezed |
| --- | --- | --- |
| A call with 77 bytes of words, a name, a position and a device | 216 | 64 |
| An assignment | 217 | 47 |
| A station's report | 207 | 30 |
| German words | 79 | 54 |
| Russian words | 129 | 77 |

A packet has room for 115, so each of the first three went from two packets to one. One takes 0.3 ms. The simulator's bodies are random, and gain nothing.

## Trials

- **Dire Wolf 1.6, at 1,200 baud,** in `TestTwoMeshesShareOnlyTwoDireWolfModems`. Beside 50 status a second in each mesh, a call took 4.3 s and its assignment 5.1 s. After a gateway's kill, a call and an assignment that had waited took 4.8 s from its start. The sound passes through pipes, so load loses none of it, and the test's clock counts sound.
- **Meshtastic 2.8.5,** built from its source, with three simulated radios on Long Fast. Two were gateways, and one a handheld. A short SOS crossed in 1 s, and one of 700 random letters in 8 s. An SOS to all became a call on both. The acknowledgement and a desk's note reached the handheld, as did its update the desk. Not tried there: a serial port, the licensed mode, and a position, which that build's channel strips. Its simulated radio has no collisions, and delivers a packet as it begins.
- **Not tried at all:** any real radio, a hardware TNC, and MeshCore.

The tests of real nodes found [a gateway that held its first call back](../bugs/gateway-heard-nobody.md), and [one that waited for a neighbour that had gone](../bugs/gateway-gone-neighbour.md).

## Open

- A desk calls a station silent after two missed reports, also when a busy channel has held those back.
- A desk sees only its own node's gateway. Stations report which others they hear by theirs, but not their queues.
- A KISS modem does not say when it has sent. One that queues behind others' traffic may send several packets together, later than the duty has counted them.
- A handheld's text that arrives just before a crash is lost, though its device has acknowledged it. It gets no "saved" then.
- A resident's page at a node with a gateway and no links does not show that her call has left, until an answer comes.
