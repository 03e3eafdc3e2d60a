# A long call's Cancel left early versions standing

**Found by** a model tester (`cap_cancel_misses_early_versions`).

**Cause.** A trail kept 200 steps, and versions were renumbered past that, though the manual says 1,000.

**Fix.** It keeps 1,000.

**Test.** `TestTheCancelOfALongCallRefersToItsEarlyVersions`.

**Cost.** A long call's trail is up to five times as large. Versions past the 200th have other identifiers than an earlier release gave them, so later ones refer to both.
