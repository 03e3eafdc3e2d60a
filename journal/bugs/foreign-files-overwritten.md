# A start in another program's folder wrote over some of its files

**Found by** a model tester, with a wrong `--data`. Files named `format`, `index`, `checkpoint`, `runs` and `home` were replaced. With a file named `log` too, the node refused to start.

**Cause.** `salvageSalt` asked for a key beside the files only if a segment of the log had bytes.

**Fix.** Before a new log is begun, `checkUnused` looks for bytes under any name that the store writes, renames or removes. If there are some, one of those files must begin as
a header does. A first start writes the key first, and a folder that has lost its keys and its log still has `senders`, `runs` or `home`.

**Test.** `TestStartInAnotherProgramsFolderWritesOverNothing` tries each name of a used folder. `TestInterruptedFirstStartIsNoOtherPrograms`, `TestFolderThatHasLostItsKeysAndItsLogStarts` and
`TestStartBesideFilesOfOtherNames` check what must still start.

**Cost.** A node's folder of which only files with no header are left, such as `index`, is refused until those are moved. A refused start leaves `lock`, and an empty `log` and `format` if there were none.
