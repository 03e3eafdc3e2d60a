# A full relay between a message and a phone with room

A boat brought 2,500 SOS (5.5 MB) to a relay of 2 MB, with a town behind it. The relay fetched what it could keep and noted the other keys as missed.
The town learnt of those only at its next search, up to 20 s later, and said until then that it was current. It then asked the relay, was told "gone",
and never asked again. Nobody had failed, and the boat stayed linked.

## Options

- **Never decline an SOS.** On paper only. A small newcomer would fetch the mesh's whole history, and it does nothing for what the relay gave up before a slow neighbour had it.
- **Treat every want for an absent body as an order to fetch it**, as a failed disk does. A want has no hop count, so one newcomer's wants would flood the mesh. "No share" below is this.
- **An errand**: a record that follows a denial, with a budget of ways. This was built.

The figures are for 200 phones of 200 KB in a street of 2 km, with a phone with room at each end, and 1,245 SOS from one of them (`street` in the node's tests, one seed).
Each cell is the messages that the far end lacks after 60 s, and those that each phone has carried meanwhile.

| how the budget is passed on | the sender returns with them | a newcomer wants them, after all have thinned |
| --- | --- | --- |
| no errands | 0; 1,253 | 828; 2 |
| not at all: one hop | 274; 1,002 | 626; 5 |
| no share: less one at each hop | 0; 2,514 | 0; 1,693 |
| divided among the links at every phone | 0; 1,599 | 181; 85 |
| divided only at phones that have had the message (built) | 0; 2,390 | 181; 85 |

A crowd gets the boat's messages through with no errands at all, since its phones decline different ones and pushes are never declined. There errands cost nearly twice the airtime,
because several links answer one. It is a single way in that strands. One hop is worse than none: what is carried for one neighbour is not forwarded to the rest.
Dividing everywhere is cheaper here, but a message that never got in would then stop three hops into a crowd, and its cost is no more than a broadcast that it is owed anyway.
The `long-flood` preset has the same figures with errands and without.

With real nodes the town has all 2,500 in 3 s. Through two relays of 3 MB it has 50,000 in 26 s, and never says that it is current before that.

A separate flag, "I have missed more", gains the honest status: it makes the neighbours search at once. Announcing the keys instead would have a small newcomer send
a whole history's keys back on every link.

## What I got wrong

- **I never asked a link for what it had asked for itself.** A relay wanted a batch, lost interest when it forgot the keys, and was the only way to the boat. 256 of 30,000 stayed behind for good.
- **I divided the ways by the links that had not asked.** In a crowd all have, so the search hardly shrank, and each phone carried 223 where it now carries 85.
- **Asking a link makes the puller count it as a holder.** An errand for a live message's key would have kept that message from being forwarded.
- **An asker outran its relay.** Errands made way before their messages came, and 25,000 of 60,000 were fetched for nothing. A link now has at most 8,192 while it is bringing any.

## Relays that have forgotten their keys

The asker needs the key, and a relay keeps only so many. With 80,000 messages behind relays of 300 KB, the town got 12,544 in one run and said that it was current.

- **A forgetful relay calls itself doubtful.** On paper only. After three days of peak every phone is forgetful, so a desk would say `catching_up` for ever, and still lack the messages.
- **It passes on how many keys its other links have in the span.** On paper only. That shows an empty disk that it is behind, but not a full desk that a boat has brought five old calls.
- **It lists the far side's keys for the asker.** On paper only. It cannot tell which are news, so each new link would cost a whole history's keys.
- **The asker searches the far phones itself, through the relay.** This was built. The cost follows the difference, as in any search, and relays keep no state.

With 20,000 messages behind one, two or three relays of 200 KB, the town now has them all, also after a wipe, and five more from a late boat within 15 s
(`TestRelaysThatHaveForgottenTheirKeysHideNothing`). Without the search all three cases end with messages missing and `catching_up` false.

The outside check's `forgetful` act then showed two faults of errands, with 16,000 small messages through two relays of 300 KB on links of 4 Mbit/s (one run each, on a busy machine):

- Each key was charged as asked for in vain, though the errand then brought it. The town took 47 s, and takes 12 s now that the charge is given back. In the street a newcomer costs each phone 94 messages, and leaves 165 lacking.
- A relay that only carried a message went on awaiting it, and said `catching_up` for two minutes.

## Left over

A tour tries 64 routes, so in a crowd of forgetful phones it sees two or three hops. A full phone makes none, even for a span that it would keep and its neighbour has forgotten.
A hostile phone on a route can draw its search out, and so keep the later routes waiting.

## One tour is not enough

The test above failed in 3 of 192 runs: the town said that it was current for 2 s with the last 1,000 or 2,000 messages still to come. We took it that the relay had forgotten more while the first
tour's finds were being fetched, and the next tour was 5 s away. A tour that finds anything is now followed by another once its finds are in, and the node is not current meanwhile. That failed in none of 188 runs.

That rule looked only at what was still to come when a tour ended. In the outside check (`forgetful`, long form, seed 601) a town was current for 7 s with 5,473 messages to come.
By the times, a relay was killed with a question, and the tour gave up 10 s later, when the earlier finds had just come in. Now only a tour that began with nothing to come, found nothing
and left no search unfinished ends the doubt. A route that is silent from its first question still counts as searched, or a neighbour that passes nothing on would keep a node from ever being current.
