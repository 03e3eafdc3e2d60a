# A dead phone's gap was from where it had drifted

**Found by** a model that read the simulator's reports as a planner would.

**Cause.** Stranded senders were viewed at the run's end.

**Fix.** One that is off the air is viewed at the first look after it left.

**Test.** `TestTheGapOfADeadPhoneIsFromWhenItWasLastOn`.

**Cost.** None.
