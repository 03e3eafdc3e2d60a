# Orders on a full phone

An order to evacuate travels as an SOS, so thinning took it by lot like any old call. A newcomer never fetched it, since a catch-up takes the newest and sees only keys.

| option | why not |
| --- | --- |
| The desk sends its orders again | It may be drowned or cut off, and each sending is a new message to show. |
| The application pins ids in the store | It needs half a minute to read a long history, and thinning starts at once. |
| Keep all that trusted keys sign | A relay that does not trust the desk starves those beyond it. So does a phone that is given the key a moment after its first start. |
| A third kind of message | Released nodes refuse its head byte. |
| The store asks what a body is, and keeps anyone's orders in a bounded share | Built. |

These were weighed on paper. The list is derived from the log like the index, so nothing new can be lost. Trust and expiry only rank, at the moment of thinning: a wrong clock or a
list of keys that is being mended then costs nothing while there is room. Senders take turns, so a stranger's 200 orders left the desk's ten on a relay that trusted nobody.

A segment's summary says what no thinning can free. Counting orders there would leak their room once they ended, and not counting them would thin one segment for ever. So they are added
to the summary afresh at each choice.

Keeping alone saves the phone that was there. The newcomer needs the other half: holders name their orders to any neighbour that says it is short of room.
They name them to a neighbour that is still catching up, too: an order in the middle of 2,000 calls used to come after half of them.
That costs a key for each order, once on a link. Neighbours that are level send nothing for this.

## A call that outlives its end

The outside check once saw a full relay's feed give a cancelled call as open. Each message drew its own lot, so three calls in four that survived the first draw lost their cancel. The index of calls
remembered it until a restart, and the next reply then brought the call back. The run's record was not kept: this is the cause that a test with the same steps shows.

| option | why not |
| --- | --- |
| Have the verdict accept `partial` | A crew would still be shown a call that had ended. |
| A reply draws its call's lot | The two are in different segments, which reach a level at different times. |
| List the replies in memory, as orders are | There are as many as calls, and a checkpoint would have to hold them. |
| Before a draw, ask what each losing SOS is about, and look that up | Built. It reads the segment twice. |

Only the caller's and trusted keys' words are spared, since no others can end or reopen a call. A node that never received the end, or gave it up before the call came, still has only `partial`.
Sparing every reply whose call has not come would let any made-up id hold room.

Of 200 ended calls on a phone of 1 MB, about 22 were open again after a restart, and now none is. Sparing stops at level 16: with no last level, a phone that was flooded with words on one
call never stopped rewriting them.
