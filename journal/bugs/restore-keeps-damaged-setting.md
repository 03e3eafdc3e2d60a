# A restore took damage to a setting for an edit

A tester (a model) found it by reading, and showed it with `damaged_setting_not_mended.py`. No release has it.

One flipped bit in a key of `trust/keys.txt` stayed after a restore of the folder's own backup, which said that the key had been removed.
The fix for edits under a slow clock took any difference from the backup for an edit, even if the file's date was as in the backup.

Such a file is now replaced. The test is `TestDamageToASettingRevokesNothing`.
The cost: an edit that a slow clock dates in the very second of the edit before it is taken for damage.
An older file that is put back with its date (`cp -p`) is still taken for an edit, and the command names each key that stays out.
