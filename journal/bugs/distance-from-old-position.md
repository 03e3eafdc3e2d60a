# Distances were from where the crew had been

**Found by** a model tester, with `distance_from_where_crew_was`. "100 m north" stood for 4.9 km south.

**Cause.** They used the SOS form's position, with a warning only after an hour. **Fix.** They use the latest position that the page has. A crew on duty that has located itself does so each minute, and sends that only if it chose to. After 150 s a distance says when it is from.

**Test.** `TestDistancesAreFromWhereTheCrewIsNow`. **Cost.** Such a crew uses its GPS more.

A crew that shows its position can also list the nearest first: `TestACrewThatShowsItsPositionCanListTheNearest`.
