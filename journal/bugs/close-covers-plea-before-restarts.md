# A close covered pleas from before the caller's last 12 starts

**Found by** a model tester, with `close_covers_plea_before_restarts`.

**Cause and fix.** A run that an end had no room for passed for read if a later update knew of it. An end now names every run that it holds only in part, and readers believe only updates that the end read. `call/sight.go` has both halves.

**Test.** As for [the unread plea](close-covers-unread-plea.md).
