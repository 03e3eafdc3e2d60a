# A full desk misread its stations

**Found by** a model tester (`full_desk_misreads_stations`). A shelter lacked an order for which it had given a receipt, and a forgotten station was listed again.

**Cause.** The one word that named the order was given up. So was the word that had been struck, while the station's first word stayed.

**Fix.** [Each word names every order](station-holds-what-it-lost.md). A strike covers all earlier words of a station or a crew, and a full node keeps that of a station as it does a first word.

**Test.** `TestAFullDeskNeedsOnlyAStationsLatestWord` and `TestWhoIsForgottenStaysSoWhenItsLastWordIsGivenUp`, which failed before.

**What is left.** A desk that gives up a station's latest word goes by an older one until the next. With over 100 orders in force, it can take 20 words to be right again. Both are false alarms.
