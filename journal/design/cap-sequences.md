# Relaying sequences of alerts

The first importer was designed from single sample files. It gave a chain of alerts one topic, and ordered the editions by the alerts' times. A trial on 27 real
alerts that each followed a split warning dropped 16, with exit code 0.

## What real sequences do

From alerts of the US National Weather Service (Iowa, May 2024, and Montana, March 2024, as kept in the tests of `weather-gov/weather.gov`), its answers in the issues of
`weather-gov/api`, an Environment Canada sample, and Google's guide to public alerts. None is copied here. The tests generate sequences with these shapes.

| seen | what follows |
| --- | --- |
| Two updates of one second name the same two earlier alerts, each for other zones. | An alert has several successors. Time cannot order them, and nothing should. |
| A Cancel names one county, and the warning goes on elsewhere. | An ending has an area. |
| An alert that is past its `expires` is named in the parameter `expiredReferences`, and no longer in `references`. | Once notices last until `eventEndingTime`, an importer that reads only `references` leaves every old edition standing. |
| A flood watch expires in 20 hours and begins in 88. It has no `eventEndingTime`, and its VTEC code ends in zeros. | "Until further notice" has no end. Falling back on `expires` would have kept the fault for just the floods that last longest. |
| One county has warnings for several rivers, under one headline. | Equal areas do not make two of that service's alerts editions of each other. |
| Canada ends a warning by an Update whose blocks say `AllClear`, in two languages. | An all-clear is a notice of its own, and areas are compared within one language. |

## Where the chain lives

| option | result |
| --- | --- |
| One topic for a chain, ordered by time | 3 of 5 areas left unwarned in the split warning's four stories. A hand edit or a fast clock outranks every later alert. An alert that names only its predecessor had to be looked for in history, or a folder read twice brought it back. |
| The first successor inherits the topic, and the others get new ones | Not built. It replaces in one message, but two desks that are cut off each give the topic to a different successor, and one county's warning overwrites the other's. |
| Each notice lists those that it replaces, and phones work it out | Not built. 200 references do not fit in a message, released phones would show every edition, and a full phone could no longer judge a topic by its own messages. |
| A topic for each alert, and a withdrawal of each that it names | 0 of 5. Chosen. |

I had rejected the last before, because it shows "withdrawn: evacuate" above each new order to evacuate. So the withdrawal now names its successor. A phone hides the old notice once it has the new one, and
keeps it in force until then, since the two travel separately. A released phone shows it as withdrawn, which is untidy and true.

A notice's first `seq` is its alert's time, whoever sends it and however late, and a withdrawal's is above that. So two desks send the same notice, and reading a folder twice revives nothing.
What the desk must remember rides in its messages, since a file on the desk would not reach the spare one.

## How much an alert ends

CAP says that an update supersedes what it names. VTEC says that each zone's event goes on until a statement for that zone ends it. Neither rule serves for both: by the first, a link that dies between two
alerts of one statement unwarns a county, and by the second, a county that shrinks its evacuation would leave the old order standing in the rest for good. So an alert with a VTEC code ends only its own areas, any other Update
ends all, and any other Cancel or all-clear ends the areas that it names, or all if it names none of the notice's.

Areas are names, not geocodes. A county's alerts all carry the county's one code, and the notice's text has to be narrowed by name anyway. Each takes four characters in a message.

Following references alone would have broken senders that name only the first alert of a chain, as our own export did. There a later alert for the same areas replaces an earlier one. That is the one use of clocks,
and a Cancel that it leaves in doubt is an error.

A model of the weather service's statements checks 5 counties through splits, merges and cancellations, read in any order, twice, by either desk and with sends cut short: each county ends with its last word and no
other. With two desks cut off from each other no warning is lost, but an outdated one can stand until either reads those alerts again.

## Memory

15 MB of empty blocks took 2,206 MB and 10 s, and now 14 MB and 0.01 s. A limit on blocks did that, but of 13 other shapes, four still died under a limit of 256 MB: the file was held three times, and decoding could treble it.
Streaming it through its limits left a few deaths at random, which I took for more copies. They were the stacks of the collector's threads, one for each of 32 cores. On one thread none of 42 runs died.

## The list

Expired notices counted as standing, and the page's 50 were the latest. Now every notice in force is listed, whatever the limit. A priority orders them, but cannot be the fix: two notices typed by hand have the same.

A topic for each alert also fills the table of topics, which held 1,000. History is read backwards, so a forgotten withdrawal let its notice stand again. The table now holds 20,000, and a notice older than anything forgotten is marked as in doubt.

## Versions of a call

An exported Update named only the call's first message, so a reader that follows references kept every other Update alive after the Cancel.

| option | result |
| --- | --- |
| Name the files already in the folder | Not built. Readers move them, and the API has no folder. |
| Name a version by a hash of what it says, as before | Earlier ones cannot be worked out again: the list of calls drops replaced replies, and claims lapse. |
| Name it by the last message about the call, and refer to each earlier message's | Chosen. It needs no record, and a spare desk's Cancel ends the first desk's Updates. |

The cost is references to versions that nobody was given, and 32 bytes for each replaced reply. One case stays wrong: a call that reopens because a key is no longer trusted gets a name that its Cancel has already referred to.
A generated reader found that trust changes more than a closed call: an open one becomes "reopened". So the name says whether any close is trusted, not whether the call is closed.
