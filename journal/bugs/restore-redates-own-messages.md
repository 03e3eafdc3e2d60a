# A restore dated the node's own messages as if they had just come live

**Found by** a model tester (`restore_redates_own_messages`). A call's wait began again.

**Cause.** A message that is taken back from another history gets a new arrival. An own one cannot be marked as caught up on, since that says that another folder sent it.

**Fix.** A new flag of its record hides that arrival from readers, which then go by its own date.

**Wrong guess.** That the flag could make it `late`. For an own message that says that another folder sent it, and the outside check found such messages after a plain kill.

**Test.** `TestOwnMessageThatARestoreMovesToTheEndHasNoNewArrivalAndIsNotLate`, which failed without the fix.

**Cost.** Earlier releases ignore the flag.
