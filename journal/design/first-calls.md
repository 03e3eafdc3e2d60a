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

Those figures are for the first index, which kept no words and stopped reading at its bound. Today's is below.

## Search, and what it costs

The first index took 18 MB for 200,000 entries, and could not search. Only the last option was built; the others are estimates.

| Option | Numbers for 200,000 calls of 140 characters | Verdict |
| --- | --- | --- |
| Read the bodies again for each search | The first reading takes 3.6 s | No |
| A 256-bit filter of trigrams for each call | 6 MB, but about 40% full: a five-letter word reads 6% of the bodies, and every long call | No: the slowest case is the one that a flooder picks |
| An inverted index | Four bytes a word against six for the word itself, and a dictionary that a flooder fills | No: little gain, and it must be trimmed too |
| Keep each call's text, folded to lower case, and scan it | 111 MB in all, of which 32 MB is text; 70 to 100 ms a search | Chosen. It is held only while a page is open. |

Dropping the index did not free it. A quiet node collects only every two minutes, and its scavenger lags a cycle behind: with 200,000 calls it was
resident in 162 MB at the drop, 103 MB a minute later, and 26 MB after three. Asking for the memory back at the drop gives 26 MB at once, for one collection of a small heap.

## The bound

A bound on memory and "the same in any order" cannot both hold without choosing what to drop. The first index dropped
by arrival and stopped reading at its bound. That failed three ways: a late joiner fetches the newest first, so it dropped the newest;
it dropped the user's own call; and one flooder pushed out everything. I had argued that a limit for each sender does nothing, as keys
are free. That is true of an attacker, but the likely flooder is one stuck script. Now all history is read, and the order of
dropping is bulk from one key, closed, oldest, recently changed (for the feed's followers), own. A flood under many keys still wins.

A cap on the replies to one call is wrong: a cancel can arrive before its call, when nobody knows yet whose word
counts, so strangers could crowd it out. Replies are kept by (call, author), under the one overall bound.

Ranking each key's calls again at every change cost 277 ms a poll when one key had 200,000 phones. Ranking only the changed
calls against those already ahead, with a full ranking after each twentieth of the key's calls has changed, and keeping the node's
own calls in lists of their own, gave 18 ms. The ranking was 240 ms of that, and the lists 30.

The node gives up old bodies, so the index must notice. Looking for each call once, when its date fell behind what the node keeps in full,
left the page counting 2,042 calls of 839: the disk thins the same stretch again and again. Now every call is looked for whenever more has
been given up, 2,000 a poll. A call that survives by lot may have lost its cancel, so it is marked and put last.

## Which call is latest

By arrival alone, a catch-up comes out backwards and buries live calls. By the senders' clocks alone, a live call from a phone set to 1970 is
last, and one from the future stays first. So a message heard live is dated by its arrival, and only a late one by its sender. A late one
from the future goes last, which also sorts a catch-up rightly on a node whose own clock is years behind. A late call from a phone with a
wrong clock is still misplaced: nothing tells its age.

## Whose word is last

- One sender's words are ordered by a number that it chooses, above its last. The default is its clock, so scripts and version 0.1.0 need none.
- "I still need help" must beat an earlier "resolved" from someone else. Clocks cannot order two senders. A shared counter can, until a
  stranger sends its greatest value. So a claim names the id of the caller's latest update, which cannot be guessed. If the two cross in
  flight, the call stays open, which is the safe error. A trusted key's close follows the same rule, since the phone may not have drowned.
- A notice is keyed by a topic and not by its first message's id, so that an update reads alone, and all parts can be made before any is sent.

## Pages that neither repeat nor skip

| Option | Verdict |
| --- | --- |
| An offset into the live list | The first design. At 20 calls a second, page 2 is page 1 again after a second. |
| A cursor of the last row's sort key | Right for new calls, but a call that moves up is skipped, and one that moves down is repeated. |
| A copy of the order for each reader | Exact, but the copy must be made at every poll of page 1, in case Next is pressed. |
| Each call keeps its last 8 standings, and a query names a moment | Chosen. Exact unless a call changes more often than that, and the node keeps nothing for a reader. |

Holding the list still did not stop wrong taps, because a card grew when it was answered. Rows now have one height, and a call opens
in a panel. A browser test still hit the wrong row once, seemingly in the moment between typing a search and its answer; so taps are ignored for
0.7 s after any move.

## One call for each caller

The browser does not know whether its call is still open while the node is away. So news is addressed only when it is sent, by asking the
node, and becomes a new call if the old one has closed. A first SOS asks nothing. My first "call for someone else" used the same form: the
caller's next "I still need help" would have carried the neighbour's position, or gone to the neighbour's call. It is now text alone, and never gets her news.

When a trusted key closed her call by mistake, her next SOS was a new call with no words, so an address given in words was lost. Sending it as an update would
reopen the old call. But she may press SOS days after a real rescue, and the crew of that day would then still have counted as on the way (see [first-dispatch.md](first-dispatch.md)).
So it stays a new call, and the old words go back into the field, where she can see and change them.

Two notices fill a phone's screen, and hid the caller's own SOS. Scrolling to the form at the press failed: the call is drawn above it a moment later, and Chromium holds the form
still. Turning that anchoring off let the form's buttons move under a finger whenever her call grew, which a browser test caught once its clicks were no longer retried. The page now scrolls when the call is drawn.

A send whose answer was lost cannot be taken back. Sending it again to learn its id would make sure that it went out. The page instead
remembers it, and cancels it if it appears.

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
  the first page in half a second, and they would never see it cancelled. Pinning three, and announcing a change once, still lost it
  to a reload or a fourth call. The browser now stores what its reader has seen of each call, and any difference is an alert.
- The page never connected on iOS 15, which lacks `AbortSignal.timeout`, and before 15.4 also `<dialog>` and `dvh`. The tests now run with such
  functions removed. The page was also checked once against compatibility tables for 15.0, and driven once in WebKitGTK 2.50.
- An axe audit found that the SOS button's spoken name lacked its visible words, and that the maps had no
  main landmark. It found no text under 7:1 contrast. No real screen reader or phone has been tried.
- The first maps drew dots too large for their crowd, and stood the Leipzig graph on end. Layouts are now
  turned so that their longest axis lies across the screen.
- The first 40,000-phone map showed no phone with a link. The fault was the benchmark's: it reported link
  events out of order, and the recorder had moved them.
