# A full phone could give up the newest call of a burst

**Found by** a run of `.ci/run`, in which `TestFullPhoneListsWhatItKeepsAndSaysHowFarBack` never saw its last call. 6 MB of calls went at once to a phone of 2 MB, and the short one that was sent last overtook them.

**Cause.** Files go by the median of their senders' times. That call shared a file with eight that were 25 minutes old, and went with them.

**Fix.** A file of calls takes the time of its latest call that was at most an hour old when it came. No time counts as later than that arrival, so a false one keeps nothing for longer than a true one would.

**Tests.** `TestCallThatOvertakesABacklogOutlastsIt`. The page's test has its first workload again. Without its browser, that lost the call in 5 runs of 30 before the fix.

**Wrong guesses.** That the rule for lasting floods had reordered them, and that a full phone gives up in order of arrival.

**Cost.** The old calls in such a file stay as long as the new one. Where the phone's clock is over an hour out, the median counts as before.
