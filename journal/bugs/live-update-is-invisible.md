# A caller's new SOS was shown nowhere once her first was given up

**Found by** a model tester.

**How it showed.** 20 waiting callers pressed SOS again. A full node stored all 20, and 18 were in neither page, feed nor export.

**Cause.** An update was kept apart until its call arrived, which it never would.

**Fix.** Her earliest update stands in for the call, under the call's id and marked `partial` (`internal/calls/standin.go`). An id does not prove its sender, so if several have
updated it, it stays open until each has ended it, and the others' latest words are shown too. Exported CAP names such a version apart, so that the whole call is no repeat of it.

**Tried first.** Taking the first sender to be heard for the caller. The export then differed with the order of arrival, which an existing test caught. Senders' own dates decide now.

**Test.** `TestAnUpdateStandsInForItsMissingCall`, `TestACallIsAnAlertThenUpdatesThenACancel`.

**Cost.** In a catch-up a call may be listed from its update for a moment, before its first message arrives.
