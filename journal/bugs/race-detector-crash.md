# The race detector crashed in a test on a fake clock

**Found by** a full run of CI: SIGSEGV in the runtime's `maybeRunChan`, under the ticker of the in-process radio. It had not come in about a dozen earlier runs of that package.

**Cause.** In Go 1.26 all timers of a `synctest` bubble share one context of the race detector. A goroutine that selects on a timer's channel, just as it is due, runs that timer itself, on that context.
The radios of one mesh have tickers that fall due at the same fake instant, so two threads could use the context at once.

**Fix.** The radio scans by `time.AfterFunc`, which only the bubble's own loop runs.

**Test.** `TestManyRadiosScanAtOneFakeInstant`, under the race detector, which it crashed in 2 of 5 runs without the fix. **Cost.** On a real clock, scans drift by the time that each takes to begin.
