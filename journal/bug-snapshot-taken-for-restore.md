# A kill is taken for a restore once a snapshot is removed (open)

**Found by** a tester, a model, on real nodes: 5 runs of 5, and none at `5668655`. It came with [the use of files' times](bug-abandoned-course-wins.md).

**How it shows.** A full node has a snapshot of hard links, and is killed while a thinned segment and the one that it replaces both exist. The snapshot is removed before the next start.
That start sets files aside, and the inbox answers 409 to the right receipt until the application resumes. Nothing is lost or repeated. A `chown -R` within 2 s of the thinning does the same.

**Cause.** To lose a link changes a file's ctime, just as an unpacking does.

**Test.** `TestRemovalOfASnapshotIsNoUnpacking`, which is expected to fail.

**No fix has been tried.** The use of times stays, since without it a backup lost messages. Left to try: ask the times only where an earlier release wrote the files.
