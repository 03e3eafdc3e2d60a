# Another office's order on the same topic raised a false alarm about a station

**Found by** a model tester's reading. A shelter trusted the county and the city, and the county's desk only itself. Both had an order named `evac`. Once the county's had ended, its desk said for good that the shelter still showed it.

**Cause.** A station's mark names a topic and an edition, and no office, since nodes name offices as they like. Any unknown edition was taken for an old one.

**Fix.** For an order that has had only one text, only that text's mark counts.

**Test.** `TestAnotherOfficesOrderOnTheSameTopicIsNoLack`.

**What is left.** An order that was updated may have editions that the desk lacks, so there an unknown mark still raises the alarm. To trust the other office ends it.
