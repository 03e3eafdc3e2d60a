# What copies and damage still cost the new store

About one seed in 1,000 of [the model test](store-model.md) failed, and five known bugs stood beside it. Tracing them found
five causes. All findings are model-labelled.

## A failed sync used its names and numbers again

A log was cut back and written on, so one name and offset could have two contents, and one cursor two messages. A running copy that
caught the first accepted a cursor of the second. Unpacked over its folder, it gave a log that disagreed with its own `sos` file,
and history changed when the log was given up (seed 41675 at `94ebb70`).

Now the first sync that would use those numbers again begins a new start: a new entry in the head's line, and a new segment.
Histories again part only at starts, and the rules for foreign files and for cursors need no exception.

| option | why not |
| --- | --- |
| Skip the failed numbers | Each needs an entry in the ledger, or it counts as given up. A failing disk is offered 2,048 messages a second. |
| Give a log's unsealed end to the start that finds it | After a power cut the same bytes have been answered, so good cursors would be refused. |
| Show a message only once its seal is synced | A second sync before every message. |

It costs a write of the head and a short segment for each spell of failures. Marks and probes of the disk cause none.
The first version left a segment that had only a loose seal with a file under the old name, and failed 17 seeds of 1,000.

## A replay could not tell a log that was cut short from one that had ended

It took a segment's end from the next segment's files. Once those were given up, a second replay gave other numbers than the first,
on which a resume had been built (seed 40645). Each file of keys now has its first number, and the head's line is used too.

A cut that took only part of a resume's list left no gap in the numbers at all. The first idea was for each log to give the size of the one
before. That says that bytes are gone, but not which. So the state now counts the entries of lists that were ever logged, and each file of keys
counts its own. If the sum is short, by whatever fault, the inbox shuts. That replaced the guess that any damage after a resume hides part of its list.

## A doubt was an event, and not a fact about the files

Each replay of an old hole raised a new doubt. The state now has a digest of the numbers that only replays have found missing, and
the mark allows for. Numbers that an audit has written off are not among them. A doubt that leaves the digest as it is shuts nothing.

## A failed read was taken for an absent key

A replay dropped "this missed key has come" when it could not read the key, so the set had it twice. That was all 3 failures in 4,000 fresh seeds at `1340687`.
The counts of lost messages had the same fault. They now stay as they were until the ledger can be read.

## Guesses were taken for facts

- **Unknown ids of a resume** were all taken for forgotten ones, so an application from another node was told of no losses. Some guess is forced: with the ids
  gone, an application that has them and one that has as many others send lists that the folder cannot tell apart. A gap is now excused only if the
  application lists a message in it or just after it. With no excuse at all, one that had everything was [once told of 3,226 losses](../bugs/restore-forgets-given-up.md).
  An application from elsewhere that does share such a message can still be told of too few, and one that had stopped inside a gap of too many.
- **A start ignored the errors of its syncs.** Now nothing is written or deleted until they have worked. What it found is still shown, since after a power cut
  the same bytes have been answered. The model now excuses only the loss of those unanswered messages, where it excused any.
- **A retry failed with the sync that it shared,** though its message was durable. It is now answered as saved.
- **A message was withheld for a span that a crash then kept from being forgotten.** It is now withheld only while the span is.

## What 18,000 more seeds found

| fault | cause |
| --- | --- |
| Own messages left history after a crash amid the remaking of a file of keys | Each piece was written with the whole file's next number. |
| An SOS was told for ever to wait for room | A `sent` file counted as one that could be given up. |
| A receipt was refused on a sound folder (twice) | The new start's own slip: it deleted an empty log before the head had left that start. |

Two more were the model's mistakes, both after several losses at once. It took a message's first arrival for a repeat though the second was lost,
and it did not know that a lost message can come back as a twin.
