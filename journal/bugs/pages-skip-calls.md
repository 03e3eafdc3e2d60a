# The pages of one list skipped calls

**Found by** a model tester.

**How it showed.** On a thinning phone, 273 open calls that it still held were on no page. So was a call that had changed over 8 times.

**Cause.** Each page was worked out afresh. When calls left the index, the rest moved up past the page's start.

**Fix.** The index remembers the calls that a list has given, and a later page goes on with the best of the rest (`internal/calls/pages.go`).

**Tried first.** Keeping each whole list in package `mobile`. It sorted every call for a first page, and left the browser's page as it was. The second try crashed on turning back a page, which the tester's script caught.

**Test.** `TestPagesSkipNoCallWhileOthersAreGivenUp`, `TestPagesSkipNoCallHoweverOftenItChanges`.

**Cost.** Up to 4 MB, which an idle index keeps. Beyond 256 lists being paged at once, the oldest is worked out afresh.
