# Splitting the node by who owns which state

## The problem

`node.Node` had 214 fields and 322 methods in 50 files, and any file could change any field. A list of 24 sets, kept by hand,
had to be cleared when a link ended. Five files set "current".
Two rules are to be replaced next: how the radio is shared, and what a full relay does. Nobody could say what either touched.

## The choice

| option | why not, or why |
| --- | --- |
| Parts return events, and the router passes them on | Not built. Nearly all that crosses between parts is a question in the middle of a decision, such as "which neighbours pull?". Events would reorder records, and so lose the check below. |
| Strict layers with direct imports | Not possible: broadcast, catch-up, flow and admission each need figures from the others. |
| One interface for each part, which the router implements | Not built. It needs about a hundred forwarding methods, and hides who talks to whom. |
| **Each part lists what it needs of each other part** | The other part satisfies that directly. The lists are the seams, and the compiler keeps them true. |

Membership, the tree, the queue and the puller were packages already, and every part calls them. They are in one shared `part.Base`,
with the time. The three parts that most others read (`link/liveness`, `presence`, `holdings`) are imported directly, so their calls are inlined.

A link's catch-up state is worked out when it is asked for, and not stored. `Fetching` depends on the puller, which changes with
every message, so a stored state would need a callback for each, or be stale. The facts behind it are still 13 sets, now private to `catchup`.
To merge those would change behaviour.

Marks on floods went to `broadcast` and not to `flow`, since they live in the ledger of ages, and a new controller should not have to know them.

## The check

A refactoring of a deterministic machine can be checked exactly. Against `b099ad5`:

- 41 simulations gave the same tables and `report.json`, byte for byte: six presets, 16 random worlds of eight families, seven worlds with disks of 0.1 to 1 MB,
  a radio of 80 kbit/s, valleys of 1,800 and 3,000 phones, the three baselines, and six kinds of stranger.
- The simulator's disks never fail. So a throwaway overlay hashed every frame, beacon and status in the node's own tests. All 259 rigs gave the same hash.
  One test ranges over a map, and so has two hashes.

## What it cost

CPU seconds of `sim --cores 1`, old and new side by side on a busy 32-core machine. Two runs of one binary differ by up to 6%.

| world | before | split alone | with prefetching mended |
| --- | --- | --- | --- |
| 1,600 phones, 40 a second, 100 s | 48.9 | 51.6 | 43.2 |
| `bluetooth-boats` | 36.4 | not run side by side | 33.9 |
| `scenario sweep --from 1 --to 40` | 11.4 | 11.6 | 11.9, and 11.5 with no prefetching under 100 phones |

The split spread a link's state over seven slices, which costs cache misses. Looking for those showed that the simulator had not been prefetching nodes
at all: the node, at 2,896 bytes, had outgrown the limit of 1,536 on one piece. Fetching the node alone gave 48.4 s. Ten, twelve and sixteen pieces were alike.

| live bytes of a node with six slots | before | after |
| --- | --- | --- |
| new | 20,568 | 20,798 |
| having heard 24 phones | 27,352 | 26,936 |
| having heard 64 | 34,142 | 33,080 |

The parts' references to each other added 1,024 bytes. Making room for passed-on questions only when there is one won back most of that, and packing the passive view the rest.

**The protocol grew from 13,968 lines to about 15,700:** imports, interfaces, constructors and accessors. No mechanism was deleted.

## How wide the seams are

| to replace | lines | methods that other parts need of it |
| --- | --- | --- |
| `flow` and `admission` | 1,610 | 18, and the router's calls |
| `catchup/forgetful` | 1,640 | 29, and the router's calls |

As a trial, `forgetful` was replaced by methods that do nothing (`TakesErrands` gave true, and `Client` none). No other file had to change, and 21 worlds with room on their disks
gave the same records. With disks of 0.1 MB at its hubs and at one phone in eight, `rooftops` went from no breach of reach to 1,612, so the package does need a successor.
These serve only it, and can go with it: `catchup/relays.go`, `holdings/unlogged.go`, `reconcile/recall.go`, its records in `wire`, and membership's `Fetching`, `Client` and `Archive`.

## Wrong guesses

- **That calls through interfaces would be the cost.** Where all nodes stay in the cache, the whole split costs under 2%.
- **That the same fields take the same memory.** 750 bytes more put the node in the allocator's next size but two.
