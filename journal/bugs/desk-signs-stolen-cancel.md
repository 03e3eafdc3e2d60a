# A stolen key's Cancel outlasted its removal

**Found by** a model tester (`stolen_keys_cancel_outlasts_removal`). After the key was removed everywhere, the order stayed withdrawn.

**Cause.** A desk withdrew, as its own word, whatever any key of its office had ended by an alert. The node did so unasked, and so did `notice cap` for any unrelated alert.

**Fix.** Such a withdrawal names the other keys on which it rests (`hearsay`), and counts only while they are trusted.

**On the way.** The first fix had a desk sign only what its own alerts ended. The model of CAP alerts failed it: where two desks each read a part of an end, nobody sent the withdrawal, and a phone that goes by withdrawals kept a cancelled order.

**Test.** `TestAnEndOnAStolenKeysWordGoesWithThatKey`.

**Cost.** A new key in the trailer. Earlier releases ignore it, so there the withdrawal still outlasts the removal, until `notice update` puts the order back. A node must trust both desks to see such an end.
