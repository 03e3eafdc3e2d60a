# A full desk misread its stations

**Found by** a model tester (`full_desk_misreads_stations`). A shelter lacked an order for which it had given a receipt, and a forgotten station was listed again.

**Cause.** The one word that named the order was given up. So was the word that had been struck, while the station's first word stayed.

**Fix.** [Each word names every order](station-holds-what-it-lost.md). A strike covers all earlier words of a station or a crew, and a full node keeps that of a station as it does a first word.

**Test.** `TestAFullDeskNeedsOnlyAStationsLatestWord` and `TestWhoIsForgottenStaysSoWhenItsLastWordIsGivenUp`, which failed before.

**A desk that gave up a station's latest word** still went by an older one, and raised a false alarm. The index now keeps the time and the marks of the live words that still count, when history loses them. Where it cannot have read them, as after a start with no file, it names no lack until the next word, and counts the silence from the time since which it has everything. Tests: `TestAFullDeskAlarmsOnlyOfWhatIsSo`, which failed before, and `TestAFullDeskStillKnowsWhatAStationLacks`.

**Not chosen.** Going only by `kept_since`. A desk that keeps under 7 minutes of status would never find a station silent.

**Cost.** The index is built again once. After a start, a full desk's true alarm can come up to 7 minutes later. A running index now knows more of stations than a fresh one. A first try also kept words from catch-ups, and `TestTheDeskRestsOnlyOnTheMessagesHeldAndTheKeysTrusted` refused that. Those now only raise the doubt.
