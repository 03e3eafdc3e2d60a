# A restore did not undo an older list of keys that was put back with its date

**Found by** a tester (a model), with `damaged_setting_not_mended.py` and `MODE=cp`. `e3fcdc62` restored the keys.

**Cause.** After `cp -p` of an older `trust/keys.txt`, the file looked like an edit under a slow clock, so the later keys counted as removed.

**Fix.** `trust/known.txt` now has the exact date of each list that a command has replaced or a node has loaded. A list whose date the backup knows is from before it. An edit has a new date, whatever the clock.

**Test.** `TestAnOlderListThatIsPutBackWithItsDateRevokesNothing`.

**Not chosen.** The inode's time of change tells the two apart as well, but a later `chown` would then bring a removed key back.

**Cost.** A line for each edit. If no record has the older list's date, the later keys still stay out and are named, which is the safer mistake.
