# Calls, and a page that stays quick

All figures are from a 32-core AMD EPYC VM that was busy with other work (load average 30 to 60).

## Where the list is worked out

The page must stay quick with 100,000 messages, and a node with no page open must pay nothing for it.

| Option | Numbers | Verdict |
| --- | --- | --- |
| The browser reads all history and folds it | Only the reading was tried: 39 MB and 4.7 s for 100,000 messages, in Chromium slowed four times. It grows with history, at every reload. | No. The export would also need the fold a second time, in Go. |
| The node always keeps the fold | Not built. By the fold's size, 2.4 MB at 100,000 messages and 18 MB at the limit, on every node, most of which have no page open. | No |
| The node folds on demand, inside the page's requests, and forgets after three minutes | First calls in 1.5 s and the whole list in 2.4 s, in the same slowed browser; 21 KB a poll. | Chosen |

The third has no goroutine and no queue: each request reads up to 20,000 messages and answers. Because
the fold gives the same result in any order, it can read history backwards, so the time to the first
calls does not depend on the length of history. With a real `floodlight node --radio none`, 200 sends a
second over HTTP, and that slowed browser:

| Messages held | First calls | Whole list | Median poll | Resident, no page | With a page | Export |
| --- | --- | --- | --- | --- | --- | --- |
| 100,000 | 1.5 s | 2.4 s | 15 ms | 20 MB | 31 MB | 1.7 s, 39 MB |
| 2,000,000 | 1.5 s | 16 s, cut to 150,000 calls | 39 ms | 35 MB | 92 MB | 28 s, 445 MB |

An open page cost the node far more memory than the fold's own 2.4 or 18 MB. I suspect the collector's
slack, and the store's index being paged in, but did not take it apart.

The slowed browser first spent 123 ms a second on the page. Skipping lists that had not changed, and
keeping one number formatter, gave 103, which on that machine may be noise. Tasks of up to 150 ms remain
there; unslowed, the longest frame was 34 ms.

## The bound, and what it costs

A bound on memory and "the same in any order" cannot both hold without choosing what to drop. Dropping
by the senders' clocks would be the same on every node, but a sender with a date in the future would
then push out every honest call for good. A limit for each sender does nothing, as keys are free. So
the page drops by arrival, says that it has, and leaves the whole truth to the export. A call that stays
keeps its sender's replies, so dropping never reopens one.

A cap on the replies to one call was the first idea, and is wrong: a cancel can arrive before its call,
when nobody knows yet whose word counts, so strangers could crowd it out. Replies are instead kept by
(call, key, act), under the one overall bound.

## The body

- JSON alone would make pasted text a possible action, and its escapes would blur the byte count.
- A prefix that is not UTF-8 could never be typed, but the API and the command line would then show
  every call from the page as base64.
- Text, then `0x1E`, then JSON is still text to everything else, with the words first. The page wraps
  pasted text that holds the byte, so even that is no action.

Replies go as SOS. As status they would be refused just when the mesh is full, and a passing boat, which
takes SOS first, could carry a call away without its cancel. The price is that an application which
looks only at the kind counts replies as SOS.

## What trying it changed

- I had pinned only a phone's own calls. But at 40 calls a second, a call that a crew has answered leaves
  the first page in half a second, and they would never see it cancelled. Answered calls are now pinned
  too, and stay after closing until dismissed.
- An axe audit found that the SOS button's spoken name lacked its visible words, and that the maps had no
  main landmark. It found no text under 7:1 contrast. No real screen reader or phone has been tried.
- The first maps drew dots too large for their crowd, and stood the Leipzig graph on end. Layouts are now
  turned so that their longest axis lies across the screen.
- The first 40,000-phone map showed no phone with a link. The fault was the benchmark's: it reported link
  events out of order, and the recorder had moved them.
