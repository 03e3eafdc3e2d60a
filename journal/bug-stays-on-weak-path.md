# Two nodes that share a weak network and a good one stay on the weak one (open)

**Found by** a model tester, on real nodes. Two machines were linked at 100 kbit/s, and a cable was then plugged in too. Of 400 SOS of 2 KB, at ten a second, over 100 were late. With the cable first, none was. `e3c66b8` does the same.

**Cause.** A dial takes the first endpoint that connects, in the order in which they were heard, with the last that worked in front. Nothing compares paths, or moves a link that is overrun.

**Test.** `TestDialTakesTheBetterOfTwoPaths`.

**Not attempted.** To turn the weak network off on one machine moves the link. A fix would have to time each endpoint's probe, and dial again when a new endpoint is heard.
