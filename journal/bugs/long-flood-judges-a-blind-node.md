# On a starved machine, `long-flood` is judged by a viewer that it has switched off (open)

**Found by** a run of `.ci/run` at a load of about 400 on 32 cores. `TestShortForm` said that the leaf lacked 42 messages at their deadline.

**Cause.** The check's. The act keeps the leaf's clients away while it pours, and the verdict knows only what those have seen. That is sound while the pouring takes under the 60 s after which reach is judged. Here it took 62 s.
The leaf's own counts, of messages held and given up, were never more than 10 behind all that had been saved.

**Wrong guess.** That the new rule for lasting floods, or the packs, had slowed the leaf.

**Fix.** None yet, since the short way is an excuse in the judge. Left to try: judge a node with no viewer by its counts.

**Test.** None. It is a fault of `TestShortForm`.
