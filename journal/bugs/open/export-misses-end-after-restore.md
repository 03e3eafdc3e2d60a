# An export of open calls misses an end after a restore

**Status.** Open: wrong

**For users.** After a restore, `export --follow` with `--open` or `--untaken` can leave a call as open that was made just before the restore, and has ended since. Follow without a filter.

**Tests.** `TestKnownBugAnExportOfOpenCallsMissesAnEndAfterARestore`.

**Notes.** A model found it in the outside check, once. The export prints every call again, and later also those that come by catch-up. This one came a few seconds later as if it were live, with its cancel, and so was only named in `left`, which an export cannot print. The feed's own followers forget their calls at `restarted`, and are right. The cursor would have to say for good that its reader cannot forget.
