# Daily backups onto a spare cost it half of its calls

A tester, which was a model, found it at `8177236a` with the script `refreshed_spare_loses_calls`. The first start deleted about 1,300 of the backup's 2,602 calls.

**Cause.** The spare still had logs that the desk had since given up. Their SOS could not go before them, so the share of SOS was met by deleting newer ones.

**Fix.** A start first deletes the files that are wholly from before `kept_since`, in order of arrival. If there is room, it keeps them. A segment that the ledger no longer describes is then described again from its files, if the ledger still has each of its messages under the same number.

**Test.** `TestASpareThatGetsEachDaysBackupKeepsTheLatestCalls`, which failed without the fix. The script now passes.

`TestAFolderWithRoomKeepsWhatItsBackupHasGivenUp` covers the folder with room.

Segments whose keys the later backup has forgotten [come back too](restore-drops-given-up.md).

**Cost.** That one start reads the files which it takes back. Damage in a file from before `kept_since` no longer counts in `damaged`, since an earlier backup may hold only the file's beginning.
