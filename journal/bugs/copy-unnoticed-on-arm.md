# On Android and 32-bit ARM, a copy that was put back could go unnoticed

It was on the list of open bugs, from reading.

**Cause.** A node tells a new file `identity` by its number and date of birth. Android kills an app that asks for that date, and ext4 gives a deleted file's number out again at once.

**Fix.** There the file's generation takes the date's place. ext4 and F2FS draw it afresh for each file.

**Test.** `TestAFileThatIsPutBackHasAnotherGeneration`, which also passed under `qemu-arm`. It came with the call, so it was not seen to fail. No phone was run, and one may refuse the call, which leaves it as before.

**Cost.** The first start after the upgrade passes for a restore there, which only widens what a script's `resolved` may end.
