# Reports about the pages that led to no change

**Found by** model testers, in a browser.

| Report | Why it stays |
| --- | --- |
| With big text, the Spanish label overflows the SOS button. | It did not repeat at 200% on three screens: `TestASecondTabFollowsTheLanguageAndItsButtonHoldsIt`. |
| "Maria Nunez Garcia" does not find "María José Núñez". | Each has a word that the other lacks, as two people's names do. A looser match would call a stranger's relative safe. "Maria Nunez" finds her. |
| After a wipe she cannot end her earlier calls, or take back a check-in. | The key that signed them is gone, and the page says so. A desk can do both. |
| The report's times are in the node's zone, and not the browser's. | A wish. Its title names the zone, so no time is false. |
| The report does not say when a job went overdue, and a crew's note is not in its row or under Crews. | Wishes. Nobody sends "overdue", and the report has the times of the assignment and the recall. The note alerts the desk until it is acknowledged. |
| Out of reach, a job that is marked resolved still reads "1 on the way". | That is what the desk and the caller still see. The line above it says "Not sent yet: Mark resolved": `TestACrewCanTurnBackOutOfReachAfterItHasResolvedByMistake`. |
| The same phone at a second shelter is a second crew, with no jobs. | A wish. A browser keeps each address's storage apart, and a crew is known by its node's key. The page says that the name is on duty already. |
| Calls with no words are all "SOS". | Their alerts now have the code. |
| A search for crews' notes or half of a code, Back from a call to the map, and a control for exercises on the desk's screen. | These are wishes for features. |
