# The desk's keys acted on the wrong call

**Found by** a model, in a browser, at 20 calls a second.

| fault | cause and fix | test |
| --- | --- | --- |
| An ignored click on See left the earlier call chosen | A button that has just moved takes no pointer, so nothing heard the click. The bar now does, and chooses no call. | `TestAnIgnoredClickOnSeeLeavesNoOtherCallChosen` |
| The bar jumped to its top with each batch, and so moved every button | It does so only for a new alert that goes ahead of the rest, and never from under a mouse. | `TestTheBarOfAlertsStaysWhereItWasScrolledTo` |
| A question that was typed into no field assigned a boat | The first key that means nothing turns all off until Esc or a click. No timer ends that, since slow typists pause. | `TestWordsThatAreTypedIntoNoFieldDoNothing` |
| A code chose a call that quoted it | The call that has the code goes first. | `TestACodeChoosesItsOwnCallAndNoneThatQuotesIt` |

**Left.** With a call chosen, a sentence that begins with C or N opens that dialog, and its rest goes into the note. Those are the very keys of a deliberate close. A new alert can still shift the map under a click on a pin.
