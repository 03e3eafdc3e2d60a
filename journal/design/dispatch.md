# Triage, assignments and duplicates

## The problem

A desk could list 2,000 calls and do nothing with them but close them. Whatever it gained had to hold for two desks that are cut off, with no clock to decide between them.

## Registers

The danger, the join, and each crew's assignment are registers that all trusted keys share. A word stands until another has seen it. Where two stand, the safer wins: the graver danger, the split, and both crews.
Each word is a run of its own. In a shared run, to have seen a later triage would have passed for having seen an earlier assignment.

A crew answers with the acts that exist, so a released caller still sees who is coming. Only an answer that saw the assignment counts. I first meant to count a crew that was already on its way.
But a row must not depend on the time, and a claim that had lapsed long ago would then have shown a new assignment as accepted.

A note goes to released nodes as a `withdraw` of the real call. An assignment so disguised would be listed as the county's withdrawal, so these acts go [as stations' words do](stations.md).

## Duplicates

| option | why not |
| --- | --- |
| A join ends the duplicate | A wrong join, and then the other caller's cancel, would lose a household. |
| A message on each call | A crash between them leaves half a join. |
| Each claim is copied to the duplicates | After a split, a call would look taken with nobody going. |

So a join is one word on the duplicate, which stays open, and groups are worked out when they are read. The feed's calls still depend only on their own messages.
The price is that the feed's `untaken` still has a duplicate whose main call is taken. The page's list leaves it out.

## Codes and the grid

A code is the first 30 bits of the id. Among 2,000 open calls, some two share one about once in 500 floods. The table of ids already answers ranges, so codes need no table.

The two Go libraries for the grid that I tried were not available, so it is 130 lines of Krüger's series. Beside npm's `mgrs`, 3 of 100,000 random positions differ, each within a millimetre of a square's edge.

## Checks

The plain model has each new act on a call. 20,000 histories agreed with the fold at the first try. On real nodes it found a bug in the index at the 14th: a row kept only the earliest time that an answer was due,
so an assignment that was heard while the clock was far ahead was overdue in the call and not in its row. A row now has the latest too.

Five real nodes took 2,761 calls and acts in 70 s while the relay, each desk and the shelter were killed in turn. No saved message was lost, and the four new nodes ended with the same screen.

## An independent trial

A model that had not read the code ran a flood on six real nodes, one of them `b099ad5`, through Chromium. Its findings are model-labelled.

| found | now |
| --- | --- |
| A recalled crew was "on the way" for an hour, and its call taken: 77 of 134 under load. | A claim must have seen each recall, as it must each close. The plain model has the rule. |
| So was a crew that had signed off: 16 of 19. | Signing off sends a `withdraw` for each job. A rule for readers would have made a call depend on messages that are not its own. |
| A join worked one way. The duplicate's crew read nothing of the main call, whose caller saw nobody coming. | A group is the same from each of its calls. |
| The main caller's cancel sent the crew home, and the duplicate waited with no alarm. | It is overdue. |
| A station that was cut off in calm stayed green for an hour of the flood. | A call ends the calm at every station that hears it, so one that does not speak then is silent. This costs no message. |
| A wiped node told its crews to turn back. | They are told that only of a recall. |

Past a certificate's warning Chromium kept nothing in its HTTP cache, even if marked `immutable`, and a `blob:` tab did not survive the reload of both tabs. So an accepted job is downloaded.

## Cost

200,000 calls and 100 crews from `bench/calls -crews 100`, with about 50,000 assignments and 6,000 joins, over HTTP, on a busy 32-core machine. Medians of nine, and the worst:

| | ms |
| --- | --- |
| The desk's screen | 88, and 2,870 for the first, which indexed the notices |
| With a search | 144, 161 |
| From row 100,000 | 115, 151 |
| 500 pins | 65, 75 |
| The crews alone | 18, 29 |
| A report of 1,000 calls | 228, 267 |

That is one pass over the rows, with no index by danger. The file is 140 MB, where calls with no desk had 80 MB.
