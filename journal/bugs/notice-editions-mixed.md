# Two editions with one `seq` made a long notice that nobody had written

**Found by** a model tester. Two Cancels for other areas were read at once, or one before a restore and one after. Phones then showed "Shelter 52 at 153 School Road", where the alert said 152. Both commands exited 0. `5668655` did so too.

**Cause.** Each command made the next edition, with the same key, `seq` and number of parts. A node chose between two such messages part by part, and the texts were cut at other places.

**Fix.** Each part of a long notice has a `sum` of the whole, and a node keeps the parts of one sum. The command's next look then takes the other area out, as for a short notice.

**Weighed.** A lock, which a restore gets past. A `seq` that depends on the text, which has room for too few values below the lead of a withdrawal.

**Test.** `TestTwoEditionsWithOneSeqAreNeverMixed`. On real nodes 0 of 15 runs were garbled, where the tester had 6.

**Cost.** An optional key of up to 17 bytes in each part of a notice that has several. A node of an earlier release ignores it, and can still mix two editions.
The key also moves the cuts. A model tester showed that such a node then mixed two sendings of one alert, from a desk that was restored and upgraded. So an alert as it was written has no `sum` (`TestALongNoticeIsCutWhereEarlierReleasesCutIt`).
Two sendings of such an alert are [told apart by their `source`](cap-restored-desk-mixes-alert.md).
