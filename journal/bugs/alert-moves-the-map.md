# An alert moved the map under a click

**Found by** a model tester. A new alert took room from the top of the desk's map, which then centred and fitted its pins again. A click that was meant for one pin met another.

**Fix.** For 3 s after a mouse has moved over the map, the ground stays where it is on the screen. The map then follows its pins as before.

**Not chosen.** Holding it for as long as the mouse is there: one that is left on the map would hide every new call outside the view.

**Test.** `TestAnAlertMovesNoPinFromUnderTheMouse`, which failed with the fix taken out.
