# A crowd of gateways all passed on a newcomer's call at once

A gateway whose greetings had all collided was in nobody's list of links. So each that heard its first call thought itself the only one, and handed the call to its modem before it could hear the others. Ten packets carried what one had.

Who heard such a sender is now guessed from how well the neighbours hear each other. To take all neighbours for hearers broke a relay between two that had not told their links. `TestCrowdDoesNotEchoASenderWhoseLinksAreUnknown` covers it.
