# A pin outlasted its address, and an address its pin

**Found by** a model tester, in a browser.

**Cause.** The field holds both as one text, and knew only whether that had been sent. So a new address kept the old pin, and a new fix kept an unsent address from kilometres away. Any pin threw away an address that had been sent, which crews then read as "Was at".

**Fix.** The field notes which words stood beside its pin, and its note shows them.

| She does this | What is sent |
| --- | --- |
| Rewrites the words beside a pin that was sent | Only the words, unless she says that the pin is still right |
| Adds words to it | Both. Readers mark the position as from before that news |
| Gets a pin further from the last than their margins and 100 m | Only the pin, unless she has changed the words, or is correcting an unsent tap |
| Adds a pin to an address that was sent | Both, with "given earlier" before the address |

**Not built.** A question, "Are you still there?", for the last row. A fix is sent without a tap, so what goes before her answer had to be true either way, and then the question added little.

**Tests.** `TestANewAddressDoesNotKeepTheOldOnesPin`, `TestACorrectedAddressKeepsThePinIfSheSaysSo`, `TestWordsAddedToAnOldPinDoNotPassItOffAsNew`, `TestAFixElsewhereDoesNotKeepTheOldAddress` and `TestAPinAddedToASentAddressDoesNotSayThatSheHasLeftIt`, which failed without it. **Cost.** To mend a slip in a sent address takes one more tap, or the pin becomes her last position.
