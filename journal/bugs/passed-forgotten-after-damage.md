# An SOS that had passed showed as not passed, after damage

**Found by** CI's upgrade from `8177236a`, at `558f45c5`, in one of three such runs. A desk was killed, a byte of one log was changed, and it still showed its SOS as passed. Two starts later it did not, for about 2 s. Its log named damage in that file twice.

**Cause, as far as the record allows.** The word that a message has passed has two copies: a record in a log, and the file of keys that is made from it. The changed byte took the first. One of the check's next faults deletes every file of keys, and the start that made them again met the damage a second time.
That sequence gives the same symptom on demand, for each of the record's 34 bytes. In 1,500 random lives of a store with one damage, kills and scrubs, but no deleted keys, the word never lapsed once it had been seen after the damage. The failed run's record is gone, so that its third start followed such a deletion is inferred.

**The judge was wrong.** It wanted the word after both copies had been destroyed. The node does the safe thing: it says "not passed", and asks its neighbours again. The record now notes each deletion of keys.
The judge then forgets only the calls that were sent before a byte of that folder was changed, and still wants them to pass again in time. Deleted keys alone excuse nothing, and one bad byte excuses only one deletion, which two new violations check. An independent reader asked for the second.

**A third copy was not added.** It would be an entry in the ledger for every own message, kept for good, to save asking again after two faults.

**A real fault beside it.** If damage took every copy of the message itself, the store also forgot that it had passed, until it had been fetched again. The ledger now lists such messages.

**Tests.** `TestPassedOutlivesABadByteOrTheLossOfItsKeysAndIsAskedAgainAfterBoth`, `TestPassedOutlivesTheLossOfEveryCopy`, and the violation "passed is forgotten with the keys".
