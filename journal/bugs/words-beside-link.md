# Words beside a map link were dropped

**Found by** a model tester. "2 miles north of" and a link reached the crew as the pin alone.

**Cause.** The field went as words only if no position was read from it.

**Fix.** Words beside a link go along, with the place written out among them.

**Test.** `TestWordsBesideAMapLinkGoAlong`. **Cost.** A "Dropped pin" that a map adds goes along too.

A second model tester found that a number after a comma was still cut out with the link. Only a comma after the link's first number now joins.
