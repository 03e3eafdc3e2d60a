# Reports about the pages that led to no change

**Found by** model testers, in a browser.

| Report | Why it stays |
| --- | --- |
| With big text, the Spanish label overflows the SOS button. | It did not repeat at 200% on three screens: `TestASecondTabFollowsTheLanguageAndItsButtonHoldsIt`. |
| "Maria Nunez Garcia" does not find "María José Núñez". | Each has a word that the other lacks, as two people's names do. A looser match would call a stranger's relative safe. "Maria Nunez" finds her. |
| After a wipe she cannot end her earlier calls, or take back a check-in. | The key that signed them is gone, and the page says so. A desk can do both. |
| Reloading the report from the desk's sheet gives 403, and its times are in the node's zone. | Its address has no token, since browsers print that. Its title names the zone. |
| Setting a joined call to low lowers its duplicates too, and they stay low after a split. | A desk's act goes to each call that it saw, and the dialog says so. Undo on the split call gives back its caller's danger. |
| A search for crews' notes or half of a code, Back from a call to the map, and a control for exercises on the desk's screen. | These are wishes for features. |
