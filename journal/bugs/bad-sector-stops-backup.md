# One unreadable sector stopped every backup

A tester, which was a model, found it with the script `bad_sector_stops_backup`. A failing disk needs its backup most, and the node itself goes on past such a sector.

**Cause.** The first failed read ended the copy.

**Fix.** The backup has zeros there, which the store treats as any damage. The command names the files and exits 1. Such a backup never replaces an earlier one.

**Test.** `TestABadSectorCostsABackupOnlyItsOwnBytes`, of the reader alone. It came with that reader, so it was not seen to fail. The script still fails, since it wants exit code 0 of a backup that lacks a file.

**Cost.** A bad stretch is read twice.
