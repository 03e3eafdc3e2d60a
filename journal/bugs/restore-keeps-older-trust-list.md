# A restore does not undo an older list of keys that was put back with its date

Open. A tester (a model) showed it with `damaged_setting_not_mended.py` and `MODE=cp`. `e3fcdc62` restores the keys.

After `cp -p` of an older `trust/keys.txt`, the folder's own backup leaves the later keys out, and names them as removed. Add them again.
The file looks like an edit under a slow clock. No fix was tried. The test is `TestKnownBugAnOlderListThatIsPutBackWithItsDateRevokes`.
