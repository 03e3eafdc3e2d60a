# A station held an order that it had lost

**Found by** a model tester (`station_without_order_holds_it`). A shelter that had lost its trusted keys showed no order, and the desk counted it as holding one.

**Cause.** A reader joined a station's last 40 words, and no word could take anything back.

**Fix.** A word names every order in force, and says `afresh`, at which a reader stops. A loss is news. Past 100 orders a word is afresh only after a loss. Words of earlier releases are read as before.

**Test.** `TestAStationLacksTheOrdersThatItHasLost`, which failed before.

**Cost.** 14 bytes a word, and 8 for each order. By arithmetic, for 50 stations on 0.1 Mbit/s, that is 0.2% more with 10 orders and 1.8% with 100. So the aim of 2% in all is missed from about 60 orders.

**What is left.** A desk or a station of an earlier release behaves as before.
