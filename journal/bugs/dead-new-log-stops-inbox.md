# A new log that took no writes stopped every hand-over

**Found by** the store's model, by an SOS that was refused four seconds after the first failure.

**Cause.** Three failed syncs close a segment, but not an empty one. That began again only after a failed sync of messages.

**Fix.** It also does after three of any kind.

**Test.** `TestNewLogThatTakesNoWritesStopsNoHandOver`.

**Cost.** None.
