# A kill was taken for a restore once a snapshot was removed

**Found by** a tester, a model, on real nodes, before any release had it: 5 runs of 5, and none at `5668655`.

**How it showed.** A full node had a snapshot of hard links, and was killed while thinning. The snapshot was removed before the next start, which then set files aside and had the inbox want a resume. Nothing was lost or repeated.

**Cause and fix.** To lose a link changes a file's ctime, just as an unpacking does. [The use of files' times is undone](times-pick-wrong-course.md).
