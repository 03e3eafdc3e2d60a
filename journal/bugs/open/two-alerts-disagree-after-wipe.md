# Two alerts disagree after a wipe

**Status.** Open: pages

**For users.** After its node is wiped, a caller's page can say both that her SOS is open and that it is gone. Call again.

**Tests.** None.

**Notes.** After a wipe, a caller's alert that she has an SOS open stays beside the one that it is gone. Seen once in a browser.
