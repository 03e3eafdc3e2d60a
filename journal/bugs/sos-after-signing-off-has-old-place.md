# After signing off, a crew's SOS was placed where its shift had ended

**Found by** a model tester (`signed_off_sos_has_old_place`).

**Cause.** Showing its position now fills a crew's SOS form. The last fix stayed there when nothing renewed it any more.

**Fix.** Signing off puts that fix in doubt, so a new call gives it only as an earlier position.

**Test.** `TestAnSOSAfterSigningOffIsNotPlacedWhereTheShiftEnded`, which failed without it.
