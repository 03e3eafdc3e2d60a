# The metrics counted a taken duplicate as untaken

**Found by** a model tester, with `metrics_alarm_for_taken_duplicate`.

**Cause and fix.** The tally went by single calls. It now goes by the group's rule.

**Test.** [The model of joined calls](duplicates-plea-leaves-row-resolved.md).
