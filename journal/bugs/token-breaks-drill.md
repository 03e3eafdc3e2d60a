# A token in the environment spoiled a drill

**Found by** a model tester: with `FLOODLIGHT_TOKEN` set, `drill` reported refused SOS, a drill of status alone passed with nothing saved, and `demo --once` failed.

**Cause.** The drill's nodes inherited the user's settings, and so wanted a token that the drill's clients did not send.

**Fix.** They get no `FLOODLIGHT_` setting.

**Test.** `TestDrillWithEveryFault` now runs with a token set. Without the fix every SOS is refused.

**Cost.** None.
