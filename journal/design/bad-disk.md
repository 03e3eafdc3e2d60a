# A disk that fails every sync

## The problem

It began as a suspicion from reading the code. A failed sync forgets its messages and counts a loss. A loss makes
the node search its neighbours and fetch what it lacks. And a neighbour bans, for a minute, a node that has asked for
three times all that it holds. Nothing stopped the three from going round.

They did. With two real nodes, 1,000 messages and a file size limit that failed every write, the node fetched 6,000
and was banned. Five seconds after its disk came back it still had no link, and held one message.

A disk that is simply full was fine, since room never comes and so no loss is counted. But one whose room comes and
is gone at once, as when another program is writing, behaved just like the failing one. A minute of each, at 10 new
messages a second, with neighbours that never ban:

| messages | fetched, every sync failing | fetched, room coming and going |
| --- | --- | --- |
| 600 | 18,890 | 18,900 |
| 1,100 | 48,900 | 48,900 |
| 5,600 | 318,900 | 319,120, and only 4,496 passed on |

With a long history there would be no ban, and the waste would grow for as long as the fault lasted.

## Options

Only the last was built.

- Back off between searches. That delays the ban but does not prevent it, since the count is for the life of a link.
- Treat a failed sync as a full disk, and probe with a small write. A copy-on-write disk can pass the probe and fail
  the real write, and then all is fetched again at every probe.
- Keep what a doubtful disk loses in the spill, which a full disk has already, and let the spill be the probe. The
  node fetches again only after the disk has really kept all that it was offered.

The first failure still costs one fetch, because a node with a sound disk does not track what it has written.
The tests allow twice the number of messages, and 5 s to recover on real files.

## What is left

A failing disk is offered up to 2,048 messages once a second. Messages that have made way in the spill are fetched
only when all the rest are on the disk, so a little room goes to what is in memory, even if an older SOS is missing.

These retries would also have opened a new batch of tags every 16 s, each with a filter in memory, since a rollback
left the count of tags alone. It now takes that back too.

## Both headers lost

Every record's checks depend on the salt, and a folder whose two copies of it were damaged refused to start. With `log` and `format` both
missing it did worse: it drew a new salt, and every later segment counted as damage.

- Start afresh with a new salt. That keeps the key and at-most-once, but loses saved messages that no neighbour has yet.
- Keep a third copy. Folders already written would not have it, and three can be lost as two can.
- Work the salt out. This was built. `mix` is a bijection, and a checksum can be run backwards over its payload, so one record gives all 64 bits.

Any bytes of the right shape give some salt, so a second record must agree. That alone is too little: a sender can fill a body with records under a salt
of its own, and they agree wherever the body lies, since salt and offset are added. So the run, with the zeros after it, must be longer than any record.
The price is a log that has under 2 KB left in one piece and also ends in a torn write, which starts afresh.
