# In one mesh in a thousand a phone changed parents for ever

**Found by** a model, with more seeds of the tree's random test: 4 of 6,000. No loop formed, but each move costs duplicates or pulls.

**Cause.** A phone has two parents of nearly one distance, and changes between them at each heartbeat. By a model's reading of the traces, its move changes their subtrees' heights, and so their tolls at a common ancestor.
Over slow links that comes back a heartbeat late, when the phone has moved again.

**Fix.** From its second quick return in a row, the gain that a phone needs to go back to its last parent doubles each time. Any other move resets that. All of seeds 0 to 9,999 now settle.

**What failed.** To stay three heartbeats at the first return slowed ordinary settling, which the script `fan-out` showed.

**Test.** `TestNobodyChangesParentOnceAMeshIsStill`, on the four meshes that failed.
