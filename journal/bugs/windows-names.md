# Renames on Windows were not made durable

**Found by** a model, reading the code.

**Cause.** The sync of a folder did nothing there. Go 1.26 renames with `FileRenameInformationEx`, on a handle that is not written through.

**Fix.** The folder is opened for writing and flushed. Microsoft's MS-FSA 2.1.5.7 says that this makes its structure durable, and the page on `FlushFileBuffers` that the handle needs write access. A folder that cannot be opened or flushed that way is left as before.

**Test.** None: it is built for Windows, and could not be run there.

**Cost.** One open and one flush for each sync of the folder.
