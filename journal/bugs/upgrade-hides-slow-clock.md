# After an upgrade, a full phone never showed a slow clock's SOS

**Found by** a model tester: 0 of 3, on a phone that said that it was current.

**Cause.** An older folder has no list of senders, so any message dated before the latest that it gave up might be a repeat, and was only relayed.

**Fix.** The node cannot know. Two pasts leave the same folder: in one it gave that message up and a paused neighbour brings it again, and in the other the message is new. So such a live message goes
into history, where the page and the calls show it, with a flag that keeps it out of the inbox. The inbox counts it in `given_up`. The last minute before the list began is still only relayed, since a restart alone brings those again.

| option | why not |
| --- | --- |
| Hand it over, as the last release did | At most once would rest on nobody being paused across the upgrade. |
| Take only what is dated before the folder's first arrival | It passes the tester's script, whose folder is a minute old, and helps no real phone. |
| Exclude its id, as a resume does | Exclusions are never thinned, so a slow clock could fill the folder. |

**Test.** `TestSlowClockIsShownWithoutTheListOfSenders`.

**Cost.** A program that reads only the inbox gets a count, and not the message, until the slow clock passes the time of the upgrade. A neighbour that was paused for over a minute across the upgrade can put a given-up message into history again.
`senders` is 8 bytes longer, and an arrival has a third flag.
