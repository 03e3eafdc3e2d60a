# A frozen program split a mesh on batteries

**Found by** a tester, which was a model, on real nodes (`frozen_node_splits_battery_mesh`). The one node between two rooms was stopped while the mesh rested. SOS then took up to 72 s.

**Cause.** A resting link is watched only by the two systems, and the frozen node's kernel went on answering. The tree waited for three more heartbeats of 32 s.
The simulator missed it, since a pause there stops the radio too.

**Fix.** While any message is on its way, a node probes a resting link that has been quiet for 6 s, and closes it if nothing comes in 6 s more and the link's slack. The script's slowest SOS now takes 7 s.

**Test.** `TestMessageEndsTheRestingLinkOfAFrozenProgram` kept the link without the fix, on a battery and on mains power beside one.

**Not taken.** Probes at rest would find it before the first message, but would wake every phone.

**Cost.** Under traffic, two small frames in 6 s on a link that has no other. A phone that a frame cannot wake within 6 s loses its links, and must dial again. No real phone has been tried.
At rest the link still stays up until the next message.
