# A download that filled the disk for a second cost a fifth of a desk's calls

**Found by** a model tester (`slow_filler_costs_calls_at_once`). A program wrote 8 MB a second until the disk was full, and its file was deleted a second later.

**Cause.** The four seconds of patience ran from when the disk became crowded, so they were over before it was full. Where the limit fell by under a sixteenth a second, there were none at all.

**Fix.** They begin again whenever another program takes more room than the node itself does, and any fall gets them. The minute still runs from the first fall.

**Test.** `TestDownloadThatFillsTheDiskForASecondCostsNoMessage`.

**Cost.** A node beside a slow filler keeps the room that it would leave to other programs for up to a minute longer.
