# Words of two desks that cross

A model that used two cut-off desks found two ways in which the quieter word won in silence. A close stood over "Wrong house. They are still on the roof", and a withdrawal ended an order that the other desk had widened. A caller's news already beats a close that had not seen it. Desks' words now follow the same rule.

## A close and a reopening

| option | result |
| --- | --- |
| Only alert the desks | The caller and the crews are still told that it is closed, until a clerk looks. |
| The desk that reopened does so again, as a [follow-up](follow-ups.md) | All releases would agree, but only while that desk is alive and in reach. |
| **Readers count no close of an office until one has seen its reopening** | Chosen. It needs no further message. Earlier releases show such a call closed. |

Stored closes list no reopenings, and must not all come undone. One that saw the close which a reopening took back was almost surely written after it, so that counts. New closes list reopenings, and say so with `#:2`. It costs 8 bytes in a close that follows one.

The reopenings ride in the version's list of directions. In its list of closes they would have gone into every claim too. Another office's close still stands: neither office need trust the other, so its closes might never list the reopening.

The plain model in `calltest` has the rule in one line, and the random plays agree with it.

## A withdrawal and an update

A withdrawal's `seq` was its time, so it beat any update that was made before it. It is now one more than the edition that it saw, as implied withdrawals already were, and an edition adds at least two, so a slow clock cannot tie. No reader changed. The price is that a desk which has not caught up must withdraw again. Its screen says so.

Two updates still go by their clocks, as does **End** on a relayed alert. Neither is the safe side, so the screen that sent the loser is told, with both texts.

**Left.** Those two alerts are kept in the browser that sent the order, so a desk that uses only the command gets none. A crew that was sent after a reopening must confirm again once the crossed close arrives, as after any close that it had not seen.
