# An alert shifted the map under a tap

**Symptom.** On a touch screen, a tap that was meant for one pin could choose another call, if an alert had just taken room from the desk's map. [The map stays still under a mouse](alert-moves-the-map.md), but nothing tells of a finger that is on its way.

**Fix.** A touch that begins within 0.7 s of a change in the map's height alone chooses nothing.

**Not chosen.** A fixed height for the alerts takes that room from the calls at all times. To hold the ground still leaves the top pins under the alert.

**Left.** A map that nobody has yet touched or moved also follows a new call that is out of view, which usually comes with an alert.

**Test.** `TestATouchChoosesNothingJustAfterAnAlertHasMovedTheMap`, which fails with the fix taken out. It replaces one that only measured the shift, which remains.
