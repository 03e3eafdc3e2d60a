# `tak` took 10 s to notice a closed connection

**Found by** a model tester, against taky (`tak_slow_to_notice_close`).

**Cause.** The poll's context ended with a cause that wraps `io.EOF`. The Go client took that for a crowded node, and repeated the dead request.

**Fix.** The client repeats no request whose context has ended.

**Test.** `TestARequestIsNotRepeatedOnceItsContextHasEnded`.

**Cost.** None.
