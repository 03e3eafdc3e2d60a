# Getting calls out, and notices in

All figures are for the 800,000 calls and 280,000 replies of `bench/calls`, on a 32-core VM with a load average of 12 to 28.

## The export

The released export held every message in memory: 19.6, 20.1 and 22.0 s and 1,126 MB. It could not be run again for changes alone.

| option | result |
| --- | --- |
| Page through the node's list of calls | Not complete: the list drops all but 181,000. Without its limit it takes 634 MB in the node, on the thread that relays, 39 s to build and 36 s to page. |
| A second, complete index in the node, of places only | Not built. About 40 bytes a message that grow for ever in the process that must stay flat, and two answers to what a call is. |
| The same list, unbounded, in the command | Not built. It would take those 634 MB there. |
| Messages in a temporary file, chained by call, and folded 256 calls at a time by the list's own code | 16.4 s and 174 MB as first written. |

A call's state depends on no other call, so the last is exact; a test compares it with one fold of everything. Following is the same code: a round
folds the chains that grew.

I had expected the file to be the cost. It was JSON, in three serial places: the node encoding history (6.5 µs a message), the command parsing each trailer
only to learn that it had no act, and one goroutine encoding the rows. History now comes packed, a trailer with no `act` is not parsed to file it, and the workers encode.
By the profile those were about 3, 4 and 6 s; I timed them only together: 6.6, 6.6 and 6.7 s and 160 MB, alternately with the released runs above. The CPU is the same as
before, about 30 s, so on two cores it is 16.0 s against 23.6. Half of what is left is the fold parsing each body twice and making words to search.
Another JSON library for the trailer gave 7.6 s between runs of 10.9 and 8.0, which is noise, so the format's one parser stayed.

## The feed

The cursor is a place in history, so it survives restarts with nothing stored. Two things were wrong in the first version.

- A follower must hear when a call leaves its filter, so a call older than the cursor came whatever the filter. But then the second page of `state=open` was
  full of calls that had closed long ago. The cursor now also carries where history ended when the client began: what last changed before that was never shown in another state.
- Each request passed over every call, so paging 800,000 took 104 s and an empty poll 15 ms. With a log of changes they take 36 s and 1 ms.

A cold list takes over half a minute to read, and `notice send` asks it for the last edition. Sending without asking would let a clock that has gone back lose
an update in silence, so a node that trusts its own key keeps its list warm instead.

## Trusted keys

A call in the API would have been handier than a file. But every phone that uses a node's page has its token, and could have made itself official there. For the
same reason the mesh does not carry keys. The node looks at the file when someone reads calls, so it needs no watcher.

## CAP

An alert is often longer than a message, and mostly polygons and codes. Cutting it to one message would have cut the instruction in some real ones, and carrying the XML would
need a parser on every phone. So the words for people go as a notice in parts, with what to do first. A Canadian sample whose headline is "severe thunderstorm watch" is an
all-clear, which only `responseType` says, so that is spelt out.

An alert's reference leaves out the sender, because the tsunami sample refers to its own earlier alert under another sender's name. How alerts follow each other is in
[cap-sequences.md](cap-sequences.md).

A CAP document holds one alert. One `info` block for each call would be valid, but could not update or cancel a single call, so the export writes a file for each version.
Its three kinds of document were checked against the OASIS schema with `xmllint`; the tests keep one as text.

## The binding

The first run on the JVM died at the first beacon: the slice pointed into a struct that also holds pointers, which cgo refuses to pass. No Go test could have shown that, and
gobind had skipped nothing. Slices are now copied on the way out. Reports are queued on the way in, because `dial` reporting `down` at once is the natural thing to write, and would deadlock.

## Calls as CAP, at `7c5e9c0`

- A call is an `Alert` whose identifier is its id. Once anything has been said about it, it is an `Update`, or a `Cancel` if it has ended. `incidents` has the id in all.
- Its status is `Actual`, or `Exercise` if it is marked as practice. It is `Restricted`, `Rescue` and `Likely`, and by its danger `Extreme`, `Severe` or `Moderate`.
- Its area is a circle as wide as the position is coarse, or of 10 m. A caller who has moved has no circle.
- Each version refers to all that any desk may have made of the call's messages, in any order of arrival. Past 1,000 such versions it keeps up to 4,000 of this desk's own, and then the likeliest others.
- A version is dated by its latest message, but for any whose clock was over 5 minutes ahead. Desks that got such a message at different times may give one version two names.
- If the first message is missing and no update dates it, the version has the parameter `first_sent_unknown`, and only `incidents` ties it to the first.
