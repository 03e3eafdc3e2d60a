# Two nodes that share a weak network and a good one stay on the weak one (open)

**Found by** a model tester, on real nodes. Two machines were linked at 100 kbit/s, and a cable was then plugged in too. Of 400 SOS of 2 KB, at ten a second, over 100 were late. With the cable first, none was. `e3c66b8` does the same.

**Cause.** A dial takes the first endpoint that connects, in the order in which they were heard, with the last that worked in front. Nothing compares paths, or moves a link that is overrun.

**Test.** `TestKnownBugDialStaysOnTheWeakerOfTwoPaths`.

**An attempt failed.** On hearing a new endpoint of a known node, the radio timed a probe there and at the endpoint in use. If the new one was four times as fast, and by 50 ms, it went in front and the link was dropped.
In the tester's case, all 400 SOS then came within 0.4 s. But where the cable was pulled for 15 s and put back, its endpoint was not new, the link stayed on the weak path, and 113 were late.
A probe also proves no key, so a forged beacon could have dropped any slow link. It was not kept.

**Left to try.** Compare again whenever an endpoint is heard after a silence, with a handshake that the far node does not take for a dial. That is a new purpose on the wire. To turn the weak network off on one machine moves the link.
