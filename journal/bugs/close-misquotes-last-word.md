# `floodlight close` misquoted the caller's last word

**Found by** a model tester, with `close_misquotes_last_word`.

**Cause and fix.** It quoted her latest update, even one with no words, and no note. It now quotes as `dispatch` does, and each duplicate too.

**Test.** `TestCloseQuotesTheLastThingThatEachCallerWrote`.
