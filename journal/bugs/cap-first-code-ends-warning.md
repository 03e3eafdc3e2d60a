# A block with two VTEC codes ended with the first

**Found by** a model that followed a lead: that `NWSVTEC` could end a warning before its `expires`. One code may, as documented, since it says when the danger ends. But a block for a watch that was over and a warning that was not showed as expired.

**Cause.** The first code that was not an end was taken.

**Fix.** The latest end counts, and "until further notice" is later than any.

**Test.** `TestANoticeLastsAsLongAsTheDanger`. **Cost.** Such an alert that an earlier release relayed is sent as a correction if it is read again, and if its blocks then end together, one can stand twice.
