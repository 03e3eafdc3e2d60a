# A phone with a fast clock showed an order in force as expired

**Found by** a model tester, as a lead, and shown in Chromium with a clock five hours fast. The order was greyed, could be folded away, and made only a silent alert.

**Cause.** The page compared a notice's end with the browser's clock alone.

**Fix.** A notice has expired only if the node's clock says so too. The page takes that from the `Date` of each answer, and ignores a difference of under a minute.

**The first version** made a node with a slow clock show expired orders as in force, with no end in sight, as a model tester found. The node's time now counts as no earlier than the latest notice's date, and an order that only the phone's clock has ended is marked so.
It also took a phone's sleep with an answer on its way for a fast clock. The phone's time is now that of the request.

**Tests.** `TestPhoneWithAFastClockShowsAnOrderInForce`, `TestSlowNodeShowsNoExpiredOrderAsSurelyInForce`, `TestPhoneThatSleepsWithAnAnswerOnItsWayTrustsItsClock`.

**Cost.** At a node whose clock is slow, an expired notice stays among those in force, with that mark, until a later notice comes.
A listed notice that a fast desk has dated ahead brings the bug back until that date, as a model tester showed. No test shows that.
