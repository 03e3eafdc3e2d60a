# The map drew a district as a lake

**Found by** a model tester (`map_mistakes_own_layers`). Landing zones and road closures were not drawn.

**Cause.** Its rules matched parts of layers' names.

**Fix.** They match whole names.

**Test.** `TestTheMapKnowsLayersByTheirWholeNames`.

**Cost.** A county's own `rivers` is outlined, as the manual says, and no longer blue.
