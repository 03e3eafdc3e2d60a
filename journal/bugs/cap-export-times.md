# Exported CAP had wrong times

**Found by** a model tester.

**How it showed.** One crew's fast clock dated every later version of a call. And once a desk had given up a call's first message, its versions referred to the Alert by a wrong time, so a strict reader never ended it.

**Cause.** A version took the latest time of any sender. Only the first message had the call's time.

**Fix.** A message that is dated over 5 minutes after its arrival does not date a version. The margin grows by as much as the first message was ahead, so that a desk's slow clock condemns nobody.
Desks may disagree on that, so a version refers to the earlier ones under each name that they may have had. The page's updates carry their call's time, as `call_s`.

**What has no fix.** If no message that is left has the call's time, the desk cannot give it. The alert then says so, in words and as the parameter `first_sent_unknown`. If the caller's own clock is fast, later versions are not dated before her Alert.

**Test.** `TestOneFastClockDoesNotDateLaterVersions`, `TestAVersionEndsThoseOfADeskThatTookOtherClocksForFast`, `TestAStandInRefersToTheAlertOfItsCall`, `TestAStandInWhoseUpdatesDoNotDateItsCallSaysSo`.

**Cost.** About twice the references, up to the same 1,000. 20 bytes in an update.
