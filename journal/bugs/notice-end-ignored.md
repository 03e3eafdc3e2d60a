# `notice send` ignored a new end

**Found by** a model tester. With the same text and an end up to 5 minutes away, it exited 0 and sent nothing.

**Cause.** Any such end was taken for a repeat of the command, whose "6h" ends a little later.

**Fix.** It is a repeat only if the end is the same, or has moved by the time that has passed, to within 30 s.

**Test.** `TestSendingANoticeWithAnotherEndMovesIt`. **Cost.** None.
