# A full desk that nobody was reading raised false alarms

**Found by** a model tester (`unread_word_false_lack`). A desk that was no station gave up a shelter's word between two questions, and then said that the shelter lacked an order. A fresh index did not. `8177236a` does it with either.

**Cause.** [The doubt about words that were never read](full-desk-misreads-stations.md) was set only when the tables were begun.

**Fix.** It is also set whenever reading on passes over messages that were given up.

**Test.** `TestADeskThatGaveUpWordsUnreadAlarmsOnlyOfWhatIsSo`, which failed before.

**Cost.** After such a gap, as after a start, a true alarm can be up to 7 minutes later. A desk that keeps less than that, and loses messages unread before each question, finds no station silent. An open desk page, or being a station, keeps it reading.
