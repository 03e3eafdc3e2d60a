# Floods of calls at the desk

## The problem

The desk's list went by danger and wait, and a sender chooses both. Twenty-five backdated calls, 4 KB in all, put every honest call with a life in danger on rows 26 to 28, with one that the desk had triaged. After 1,000 calls from one key, a later honest one was row 1,003.

But a shelter signs all its guests' calls, and nearly every honest caller has a new key. Nothing in the calls tells a hoax from a broken levee. So the list may group them, and must not rank them lower.

## What was chosen

A flood is the waiting calls of one danger from senders that nobody has enrolled: over 10 of one key, or those of a minute that has over 10 keys. It is worked out for each list, in one more pass over the open calls. Nothing is stored but each call's time of arrival.

| Choice | The other way, and why not |
| --- | --- |
| The minute is that of arrival | A sender can spread its dates. |
| Late and live calls are counted apart | An honest call, heard a second after 25 false ones had been fetched, would join their row. |
| A minute counts keys, not calls | One key's 1,000 calls would take in every honest call of that minute. |
| Each danger is counted by itself | Two grave calls among 300 plain ones would lose their own rows. |
| The row is the flood's first call, in its own place | A row at the end demotes a shelter. A row that is no call needs its own keys, card and acts. |
| The API lists every call unless it is asked for `flood=closed`, with the rest of a flood last of their danger | Programs that page through the list would lose calls. At the very end, a grave call would come after plain ones. |
| A triaged call is first of its danger, not of all | A call that a desk has marked low would outrank a life in danger. |
| The screen keeps what is set aside, as the flood and a place in history | On the mesh, one clerk's mistake would hide calls from every desk, and a list of ids has no bound. |
| A node with no county has no floods | Nobody can be enrolled there. |

## With real nodes

At a load of 100 to 230, the worse of two runs, and one run of the last. Every false call claims that a life is in danger. Three honest calls do too: one from before, one that the desk has triaged, and one from after. A fourth is ordinary.

| false calls | the honest three, at the desk | on a phone of | it still has |
| --- | --- | --- | --- |
| 25 of one key, backdated | rows 1 to 4 | 20 MB | all |
| 25 keys, backdated | rows 1 to 4 | 20 MB | all |
| 1,000 of one key | rows 1 to 4 | 20 MB | all |
| 2,000 keys with 4 of 1,500 bytes each, backdated | rows 1 to 6 | 20 MB | all, and gave up nothing |
| 200 keys with 20 of 1,500 bytes each | rows 1 to 4 | 1 MB | the three, and not the ordinary one |

The last row is from before [the phone shared its room](#earlier-calls-on-a-small-phone).

300 new keys and 300 guests of a shelter that nobody had enrolled made two rows, with an enrolled shelter's later call as the third. All 601 were found by code and assigned through the API in 10 s, and the crew had every job.

## Earlier calls on a small phone

A full phone kept calls in the order of a catch-up, which begins with their danger, and a sender chooses that. `TestFloodOfEitherDangerLeavesEarlierCallsOnASmallPhone` has 80 honest calls, half of them grave, and then 3,200 false ones of 1,500 bytes under as many keys. The folder has 1 MB.

| The phone keeps | Honest calls given up, if the flood claims life | If it does not |
| --- | --- | --- |
| By danger, with turns for senders and stretches of history | 63 | 31 |
| Grave calls by turns with the ordinary ones that came before most of them | 32 | 19 |
| By turns the first in that order, and the first to have arrived (chosen) | 0 | 0 |

The second failed since a stretch has only 8 calls in a turn, and honest calls come in bunches too. The cost of the third is that a real levee's calls get only every other turn on a phone that is full of older open calls, and that a flood which came first keeps as many. A catch-up still brings grave calls first.

With that, `TestAFullNodeKeepsTheLinesThatNobodyHasRead` failed in 2 runs of 9. A thread's line that had been read outlasted its receipt, most likely in a file with the earliest calls, and so was unread again. A node now keeps the receipt of each read line that it has.

## What it costs

- A new desk gets its backlog in a few minutes of catch-up, so most of that is a few rows, which the clerk must open. To spare calls that another desk has receipted would spare a hoax too, since desks receipt everything.
- At 20 calls a second from unknown phones, each minute's plain calls are one row.
- A flood has a row for each minute, so one that lasts 25 minutes fills the first page for its danger, until the clerk sets those aside. A triaged call stays first.
- Ten false calls a minute, under ten keys, make no flood. Backdated, they are ahead of untriaged calls.
- With 200,000 open calls from 20,000 unknown keys, a list takes 92 ms of CPU, where it took 36. Maps that were keyed by a flood's id took 132.
- The crews' lists and the phones' are as they were.
