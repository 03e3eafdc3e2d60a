# The next SOS replaced the desk's alert

**Found by** a model tester, with `next_sos_replaces_alert`. "Cat in a tree" took the place of "He has stopped breathing".

**Cause.** The screen knew only the latest plea. **Fix.** The node gives it all that others have said since a bookmark, and the browser keeps each until it is acknowledged. News has an alert for each call, and new calls are counted.

**Test.** `TestNoAlertOfTheDeskReplacesAnother`. **Cost.** More alerts to acknowledge. Past 1,000 words, one alert says that there are more.
