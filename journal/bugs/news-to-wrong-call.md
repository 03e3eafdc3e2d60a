# Her move missed the crew that was coming

**Found by** a model tester. The desk closed her call, she called again, and the desk undid its close. Her news then went to one of the two, and a crew was going to the other.

**Cause.** The page picked one open call. A change of which one it picked made the tester's script pass, and left the fault for a crew going to the first call.

**Fix.** Her news goes to every open call of her own, each with the details that have changed for it.

**Test.** `TestNewsGoesToEachOfHerOpenCalls`. **Cost.** One message for each such call.
