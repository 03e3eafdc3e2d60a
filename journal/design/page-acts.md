# The page sends acts, and asks where it may be wrong

## The problem

Model-labelled trials of `b099ad5` found about 20 faults on the page. Most had one of three causes:

1. The page wrote message bodies, so it held a second copy of the rules for calls, and asked for the board before every update.
2. Her form was both what she had sent and what she was typing, with nothing to tell the two apart.
3. Any text that parsed as a place was taken for the right one.

## What it does now

The outbox holds what the user did. The node writes the message, or refuses with a code, and after `call_ended`, `not_yours` or
`not_found` the page calls again. No send waits for a board, but for the first news after an upgrade.

For each open call the browser keeps each detail as she last gave it. The difference from her form is both the next update and
the line "Not sent yet". It is worked out when the letter reaches the head of the queue: worked out at the press, it would be
wrong as soon as she stopped an earlier letter.

`news.js` (6.5 KB) went. `caller.js` went from 16.9 KB to 12.6 KB, and 3.4 KB of the difference moved to `recall.js`, so the guess that half
would go was wrong. What is left is about the browser: the queue while the node is away, two tabs, and Do not send.

Two guards that I expected to delete had to come back, and old tests showed both:

- A cancel with no stamp is still final. News sent after one, from a restored node, would be swallowed, so the page calls again.
- Stamps settle a move that reached the mesh. One that a restore lost before it left is only in the browser, so it counts as unsent again.

## Choices

| Question | Chosen | Passed over, and why |
| --- | --- | --- |
| A lost minus | Ask if the place is 50 km from the last five that the browser used. With none, go by the time zone. | Other calls on the node would be a better guide, but a resident may not read them. |
| A position that she may have left | It goes with a new call only as words, until she confirms it. | Coordinates with an old time look current in every export. Asking first would hold up an SOS. The cost is that any news at all puts the position in doubt. |
| A neighbour's details in her form | Ask when she opens the other form. | Asking after that call is sent would cover "Not sent yet". Asking at her next SOS would hold that up. |
| A long alert | Never cut. Its buttons come after the text. | I first kept OK in view. In the screenshot at 150% the alert then seemed to end at "Do not try to". |
| A new certificate | Reconnect opens a new tab. | A reload loses the page if the node is merely away, and a page cannot tell the two apart. |
| A bookmark that lost its role | A line tells crews to scan again. | A token in the address would go to anyone with whom the page is shared. |
| Practice or real | Whatever the button showed when she began to press. | Deciding at the send would make practice of an SOS that was begun before the exercise. |
| A released page's unsent call | Its very body is posted, under its key. | As an act it would be another message, and so a second call if a try had been saved. |

## The page's rules at `7c5e9c0`

**Locate me** works only on `localhost` or over HTTPS. An SOS does not wait for it: the fix follows as an update, or an alert says that it did not. A fix replaces another position only if it is good to 100 m. A resident's phone is never tracked.

| She gives | The page |
| --- | --- |
| `38.314, -76.421`, `N 38° 18.840 W 076° 25.260`, `38°18'50.4"N 76°25'15.6"W`, `18S UH 7577 4160` | reads it, and writes back what it understood |
| a tap on the map, or a link from Google, Apple, Bing, OpenStreetMap or Waze | takes the place, with a margin if it is coarse |
| `39,42`, `-76.4, 38.3`, degrees among words, a link with two pins, a place 50 km from any that this browser has used | asks, and sends it as words until she answers |
| a short link or a route | warns that it gives no position |
| an address | sends it as words |

A position that she may have left is asked about before her next call. Crews see a margin over 100 m, "as of" an old position's time, "Moved" if she has left it, and "Two positions" if nobody can tell which is later.

The list is that of one moment, so its pages neither repeat nor skip. Senders with over 10 open calls can be hidden in your own browser. Taps are ignored for 0.7 s on a button that has just moved, but never on **SOS**.

| Who | Is told of |
| --- | --- |
| Everyone | A new, updated or withdrawn notice |
| A caller | Each answer, note and lapse, and the closing or reopening of her call |
| Whoever answered a call | Its callers' news and notes, its end, and its opening again |
| A crew | Also a job that is given or taken back, who else comes or turns back, and when its own word stops counting |
