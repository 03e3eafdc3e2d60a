# The outside check

The problem: every test so far was written by whoever wrote the code, against the same idea of what is
promised. I listed the promises from the README and `docs/`, and wrote the check, before opening any source file.

## Choices

- **Proxies, not namespaces.** Namespaces need root, and a check that skips is no check. The lan manual says
  that a beacon's source is where to dial, so a proxy with one TCP and UDP port at each end keeps the two nodes
  from ever learning each other's real ports. A cut holds bytes and closes, and does not reset.
- **Whole histories, not only the end state.** Neighbours give back whatever a crash loses, so a check of the
  final state would pass a node with no disk at all. Each start is followed by a full reading, and some crashes
  happen with the node cut off.
- **The short form does not wait 60 s for reach.** It ends when every client has everything, and waits up to
  90 s if not. So it is quick when the system is right, and no more lenient when it is wrong.
- **Violations are seeded into real records**, not made-up ones, which could drift from what the rig writes.

## What it found

1. **A silent loss in the inbox** (short form, seed 5; one run in the first 7 with that fault). An application lost an
   answer 13 ms before a backup. The folder was wiped, the application resumed and got a new receipt, and the
   backup was restored. The restored disk counted those 8 messages as handed over, and could not place the receipt
   that would have shown the gap, so they were neither handed over nor reported. I weighed reporting all of history
   as a gap after every resume, which is nearly always a false alarm and makes the application read it all.
   I chose to start again from the beginning, less what the application says it has. That already happened for a
   new application, so the fix removed code: receipts no longer carry a lineage.
2. **A gap that could not be acknowledged** (short form, seed 14). A pause made a long poll time out, and the answer
   reported a lost batch under the same receipt as before, so the next answer reported it again. An application
   that polls a quiet mesh would have heard of it for ever. It now gets a new receipt.
3. **`messages` in the status counts a retry on a restored disk twice**: 1,277, with 1,271 in history. My first rig
   waited 90 s for the two to agree. Telling them apart would need a new count in the checkpoint, so I documented it.

4. **An SOS waited 12 s behind statuses** (`burst`, at `3966206`). Statuses that waited for room held all 256 HTTP
   connections, even after their clients had hung up, and some were answered only after 30 s. `full-mesh` could not
   see it: each of its senders waits for one answer before the next send, and the verdict timed nothing.
5. **SIGTERM left waiting statuses unanswered** (the same run). The server closed their connections before the node failed them.

`burst` starts its sends 5 ms apart. All at once, they would reach the cap on connections even at a sound node, which may
then close an idle one just as a client uses it. The documents promise no order among sends that overlap, so none is checked.

Two failures were not the system's. A short run found 368 messages that nobody had sent. A node left over from another
experiment, whose mesh had made exactly 368, named as its peer a loopback port that had been free.
In the other, a paused node died of SIGHUP 45 s into a long run, at the moment when the shell
that had started the check in the background exited. A stopped `sleep` died in the same way. Run it in the
foreground, or under `setsid`.

Not found, in any run: a saved message lost, a repeat from the inbox, a late message, a second link, or a refused SOS.
On the full 1 Mbit/s chain, an SOS took at most 3.4 s over three hops and a status 19.7 s (long form, seed 2).
