# An inbox command that neither repeats nor loses

`floodlight inbox` is an application whose only effect is printing, which cannot be made one step with
storing a receipt. The orders that I considered:

| order | a crash in between | a closed pipe |
| --- | --- | --- |
| print, then store the receipt | the batch shows as skipped, and nobody can tell what was printed | the same |
| store the receipt, then print | the batch is lost, silently | the same |
| store the ids, print, store the receipt | the rest of the batch is not printed, and the next run says so | the unprinted ids are struck off, and come next time |

I built the third. It costs two syncs a batch. Since the ids are on disk anyway for the sake of restored
folders, any skipped stretch of history can be filtered by them and printed, so a batch that is lost on
its way is no loss at all.

Two things were not obvious.

**The first run.** With no receipt, everything that was ever handed over counts as skipped. That may be
this command's own lost first batch, or a year of another application's. So the command begins by
resuming with the ids that it has, which gets it a receipt. Every later gap is then its own.

**A quiet mesh.** At first the node named a gap only with the next message, and the server stood in for
"is the inbox empty?" with a wait of 300 ms, which a slow sync would have turned into a wrong "no new
messages". The library gained `Poll`, and the keeper now answers a gap with an empty batch and a new
receipt. My client had assumed that an empty batch keeps the old receipt, and would have asked again for
ever; a failing server test showed the change, and the client now has a test of its own.

To try it, I ran `inbox --follow` under a few hundred sends a second, and every half second or so killed
the node, stopped it, or interrupted the command. In two runs of 35 s, with 64 and 69 faults, 18,755 saved
messages were each printed exactly once.
