# A restore brought back a removed key and a replaced token

A tester, which was a model, found it at `8177236a` with the script `restore_revives_stolen_desk_token`. The stolen token sent a verified order again.

**Cause.** Settings became the backup's, whatever had happened since.

**Fix.** If the same node has changed its list of keys or a token after the backup was made, keys that the list no longer has stay out, and the token stays. The command names each. Restored files keep their dates, so that a spare takes each day's new keys.

**Test.** `TestSettingsBecomeTheBackupsButForWhatWasRevoked`, which failed without the fix. The script now passes.

A clock that was set back between the backup and the removal used to hide that. Now each edit dates the list after the one before, and a restore compares the two lists' own dates (`TestAClockThatIsSetBackHidesNoRemovalFromARestore`, which failed without that).

A change by hand under such a clock was hidden too. A backup now notes which folder it is of, by the inodes and birth times of the folder and its key. In that very folder, a setting that differs and that no restore has placed is later, whatever its date (`TestAnEditByHandUnderASlowClockRevokes`, which has the trigger of the known-bug test that it replaces, and `TestASparesEarlierEditRevokesNothing`).

**What is left.** A spare, a backup by an earlier release, and FAT still go by the dates. A disk that is rolled back whole, and whose node has logged nothing between then and the backup, takes keys that it lacks for removed, and names them. A list that damage has emptied passes for one whose keys were all removed; they are named, and can be added again.
