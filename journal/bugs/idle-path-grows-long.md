# After an idle path had grown long, a burst of status was late

**Found by** a model, on two real nodes (`path_grows_long.py`). Their round trip grew from 20 ms to 2 s within 30 s. One then sent 300 statuses of 1,000 bytes, and 400 SOS at 10 a second.

**Cause,** from a trace. An idle link sends no probes, so its base round trip stayed short. The burst's window took the path for its own queue, and fell to two messages.
Messages then waited, so the gauge timed the radio again, against the same base, and put it as low as 27 kbit/s. A radio that slow explains any delay, so the window stayed shut.

**Fix.** Heartbeats time an idle link too. If they show a second or more, on free air and a radio that is nearly unused, that is the base until a probe comes back sooner (`NoteRoundTrip`).

| real nodes, on a busy machine | runs with late status | worst |
| --- | --- | --- |
| before | 4 of 8 | 86 s |
| after | none of 8 | 23 s |

**Tests.** `TestPathThatHasGrownLongWhileIdleKeepsItsWindow` had 373 messages waiting without the fix. `TestOneQuickAnswerEndsTheBeliefInAGrownPath` guards the other side.

**Cost.** A path that has grown both long and narrow gets a first burst of the window that it had. The bound of a second is there to leave crowded meshes as they were, so [a shorter delay](grown-round-trip-starves-link.md#still-open) can still mislead the gauge.
