# What the page sends, and what it tells

Trying the page as a caller, a crew and a desk gave wrong answers: an old position passed for new, a neighbour's call passed for hers, and
changes went untold. Only the chosen options were built, except where a first version is described. Figures are from a 32-core AMD EPYC VM at a load average of 30 to 50.

## What an update carries

Each update used to repeat the whole form. So an older tab sent yesterday's place as a move, and "I still need help" undid a correction that a shelter's program had made.

| Option | Verdict |
| --- | --- |
| Repeat the form, and keep the tabs alike | Mends the tab alone. The program's correction is still undone, and an old position still looks fresh. |
| Send what differs from the call as the node has it | Needs no state, but the program's correction is just such a difference. |
| Send the fields that were edited | **Do not send** and a lost answer must then put the marks back, in every tab. |
| Send what differs from her last saved message | Chosen. The difference is taken when the news is addressed, which is in turn, so a queue of corrections comes out right. |

The last has one hole: a message that she stops after an unanswered try may or may not be saved. Her record is then dropped, and the next update is compared with the
node's call. A browser from the last release has no record, and takes the same path. `TestCrewEndsWithWhatHerFormHoldsWhateverFails` mixes these faults.

A field no longer holds text of its own. It shows a draft in the browser's storage, and a send reads the draft, so a tab that was frozen has nothing old to send.

The check against piling up copies compared news with every waiting message, and by substring. So 3, 4, 3 lost its last step, and `10-1` after `10-12` was a repeat.
It now compares with the last one only, and exactly.

## A move in words

The page cannot tell "we moved to the church" from "bring insulin". Dropping the position at any text would take the distance from most calls that have news. Asking at every update
adds a step to an emergency. So a position is taken away only when she changes its field, and after any other words crews see when it was taken.
The row first gave the date and the time, which at 390 px pushed the bearing off its end. It now gives one or the other.

A coarse fix is still sent if she has nothing better, with its margin. Two offered fixes with the same digits first shared one button, which kept the earlier margin: 9 m for a fix good to 3 km. The test caught it.

## A call for someone else

It has a form of its own, since sharing hers is how one call gets the other's place. The body says `for_other`, so crews know too. The last release kept that only in the
browser, and that list is still read. The first release's calls name no device, so they cannot be told from a program's. Adopting one as hers would have sent a dispatcher's
own position as news of a relayed call, so such calls take news through this form as well.

When the desk closes a call, its words go back into her field. After an exercise that would leave "drill" in every participant's next real SOS. Never giving them back
would lose the address of a real call that was swept up. They stay for an hour.

## Double taps

The lists already ignored taps after a move, each by its own rule, and the alerts had none. Ignoring a second click at the same spot would be simplest, but would not cover a button
that slides under a finger by itself. Settling the whole bar would lock it for as long as alerts keep coming. Now each button that a redraw has moved or made ignores taps for 0.7 s.
That also covers **Dismiss** and **Do not send**. With the rule taken out, the test's double tap removes two alerts of three, and two pinned calls of three.
One case remains: a failed send makes the outbox grow over the form's last buttons, and a tap in that moment is lost. It stops nothing, and what she typed stays.

## Flooders

My first version gave each sender a banner above the list. With three flooders it filled much of a phone's screen, and in the rush test a tap aimed at a row opened nothing,
seemingly because the banners came or grew and moved the list. It is now one line of fixed height, which comes and goes only when the rows change anyway. Hiding is behind it, and the line then says how many calls are hidden.

## Many notices

Priority alone cannot keep an order in view: it and two notes about rubbish may all be sent by hand with none. So nothing in force is folded, and past two each is a short row. Three fit a screen of 320 by 568 px.

| With 1,000 in force and unacknowledged (`BenchmarkNotices`, one run each) | Longest frame |
| --- | --- |
| Every notice and alert drawn at each poll | 300 ms |
| Unchanged notices left alone, and 20 alerts drawn | 79 ms |

With 30 it was 26 ms and then 19, which may be noise. Each poll also repeated every notice: by arithmetic, 200 pages and 10 KB of notices are 16 Mbit/s of a shelter's Wi-Fi. A poll now names a digest, and gets the
notices only if they differ. The node still reads them to make it.

Editions of a notice often begin alike, so the first lines of an update told nothing. The node keeps no earlier text, so the browser keeps what its reader acknowledged, and the alert gives the new sentences.
A relayed alert's update has a new topic, so it is only marked as one.

## Who hears of a reopening

A browser used to stop watching a call when it closed it, or when its closing was acknowledged. It now goes on while the desk's close is all that ends the call. That misses a close by the command line or by
another shift, so a desk's board also lists the reopened calls that nobody has taken. It lists 20 at most, since the undo of an exercise reopens them all.
