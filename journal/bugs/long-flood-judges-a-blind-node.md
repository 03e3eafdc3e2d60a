# On a starved machine, `long-flood` was judged by a viewer that it has switched off

**Found by** a run of `.ci/run` at a load of about 400 on 32 cores. `TestShortForm` said that the leaf lacked 42 messages at their deadline.

**Cause.** The check's. The act keeps the leaf's clients away while it pours, and the verdict knows only what those have seen. That is sound while the pouring takes under the 60 s after which reach is judged. Here it took 62 s.
The leaf's own counts, of messages held and given up, were never more than 10 behind all that had been saved.

**Wrong guess.** That the new rule for lasting floods, or the packs, had slowed the leaf.

**Fix.** The record says when the viewer is kept away. By each deadline in that stretch, the node's status must count as many messages, held or given up, as were due.

**Not taken.** To excuse the stretch, which would hide a leaf that is really late.

**Test.** `TestANodeWithNoViewerIsJudgedByItsCounts`. Its record of a leaf that is on time breaks reach if it does not say that the viewer was away.

**Cost.** In that stretch the judge is less strict, as a model reviewer found by reading. A count also has the messages that are not due yet, so up to 30 s of those can hide as many that are late.
A leaf that lags as a whole is caught. Other nodes, and other stretches, are still judged message by message.
