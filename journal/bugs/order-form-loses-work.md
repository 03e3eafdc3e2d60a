# An order's form lost work

**Found by** a model tester, in a browser. Back reset its area and duration. After another desk's update it was refused each time. Ctrl+Enter did nothing after a tap on the map.

**Cause.** Only the text was a draft, the form kept its old edition, and only the sheet heard keys. **Fix.** All of it is a draft. After a conflict the form shows the new edition beside her words. The window hears the key.

**Test.** `TestAnOrdersFormKeepsItsWork`. **Cost.** None.

`TestAnOrdersFormKeepsItsAreaAndPriority` holds the rest of the draft, across a reload.
