# Another office's order on the same topic raised a false alarm about a station

**Found by** a model tester's reading. A shelter trusted the county and the city, and the county's desk only itself. Both had an order named `evac`. Once the county's had ended, its desk said for good that the shelter still showed it.

**Cause.** A station's mark names a topic and an edition, and no office, since nodes name offices as they like. Any unknown edition was taken for an old one.

**Fix.** For an order that has had only one text, only that text's mark counts. That left an updated order, of which the desk may lack an edition. So a station also goes on naming an order that has ended, while another on its topic stands.

**Test.** `TestAnotherOfficesOrderOnTheSameTopicIsNoLack`.
