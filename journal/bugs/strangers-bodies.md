# No seeded test wrote strangers' bodies by hand

**Found by** a model, planning the fixes to [made-up ids](made-up-id-takes-duplicates.md), [reserved ids](reserved-call-ids.md) and [odd stamps](call-that-cannot-be-closed.md). Each had only its own example.

**Test.** `TestNoStrangersBodyChangesACallOrMakesOneThatCannotBeClosed`. Two untrusted keys copy and alter the trailers that they have read. No real call may change beyond its claims, and the desk must then close all that is open. It fails at `8177236a`, on a call that cannot be closed. It runs 40 seeds, and 1,500 found nothing new.
