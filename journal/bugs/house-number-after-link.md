# A house number after a map link was dropped

**Found by** a model tester. After a link that ends in `=17` or `/-76.421`, the number in ", 12 Mill Lane" was missing from her words.

**Cause.** Any number after a link's number and ", " was taken for the rest of the link.

**Fix.** It is joined only if it has a minus or three decimals, or if the link is no sure place without it and reads otherwise with it. A link does not end in a comma.

**Tried first.** Only the second rule, on the text as typed. A model tester showed that a link with two spaced pairs lost its pin.

**Test.** `TestHouseNumberAfterAMapLinkAndACommaGoesAlong`. **Cost.** None.
