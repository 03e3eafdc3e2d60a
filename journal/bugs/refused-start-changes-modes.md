# A start that refused another program's folder changed the modes of its files

**Found by** a tester, a model. After a wrong `--data`, a script named `format` no longer ran.

**Cause.** Every open made its file private, also the look that found it to be foreign.

**Fix.** The store's files are made private once, when the start has succeeded.

**Test.** `TestRefusedStartLeavesAnotherProgramsModes`. **Cost.** A restored folder whose start is refused keeps the modes that the restore gave it.
