# A dead sector that was slow to fail held readers up for ever

**Found by** a model tester, as a lead: "it is never written off".

**How it showed.** It was written off, though late. But in a thinned segment each later reader met it again, in several reads whose results expired one by one.
With 7 s to fail, every pass over history took 42 s, where a call waits 25 s. With 30 s it did not end in ten minutes.

**Cause.** Only a known hole of a whole segment was left unread, and that not by the search for a record's start.

**Fix.** `slowdead.go`. The sectors of a late read that has failed are remembered. A reader is given their failure at once, and reads around them. Each stretch is tried again in the background, and forgotten once it reads.

**Test.** `TestSectorThatIsSlowToFailIsWrittenOffAndThenHoldsNoReaderUp`.

**Cost.** One read is always under way for each such stretch, up to 16.

**Test today.** `TestSectorThatIsSlowToFailHoldsAStartUpOnlyBriefly`, only in part: it times a start, and not a reader. The tests that are named above are gone.
