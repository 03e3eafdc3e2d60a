# On a starved machine, `long-flood` was judged by a viewer that it has switched off

**Found by** a run of `.ci/run` at a load of about 400 on 32 cores. `TestShortForm` said that the leaf lacked 42 messages at their deadline.

**Cause.** The check's. The act keeps the leaf's clients away while it pours, and the verdict knows only what those have seen. That is sound while the pouring takes under the 60 s after which reach is judged. Here it took 62 s.
The leaf's own counts, of messages held and given up, were never more than 10 behind all that had been saved.

**Wrong guess.** That the new rule for lasting floods, or the packs, had slowed the leaf.

**Fix.** While the viewer is away, another client reads the leaf's history, and the verdict takes from it only when each message was there. The rule for reach is unchanged.

**What failed.** To judge that stretch by the leaf's counts. A model reviewer found that less strict: messages that are not due yet can hide as many that are late.

**Test.** `TestANodeWithNoViewerIsJudgedByItsWitness`, in which one late message of 90 breaks reach. The act has not been run again at that load.
