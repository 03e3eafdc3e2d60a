# A firewalled laptop never became a hub

**Found by** a model tester, as a regression of [the fix for a firewalled crowd](firewalled-crowd.md). A laptop of seven slots lets UDP in and no TCP, and 20 or 32 open phones hear only it.
An SOS took 24 to 46 s to reach all of them. Before that fix it took 16 to 26 s.

**Cause.** Each phone's dials to the laptop fail, so it left the laptop out of its ways in, and its beacon named none. A node becomes a hub only when it closes a bridge for a phone that names one or two.
So the laptop gave every turn as a node that is no hub does: 8 s late, and only with no dial under way.

**Fix.** A phone that has no other way in, and hears a walled phone with no free slot, names one way (`rivals` in `membership/walled.go`). Only a full node reads any difference between none and one.

**Not taken.** To let a node become a hub for a phone that names none would also change meshes with no firewall, where a beacon from before a cut says so. To count every walled phone would bring back the crowd's bug.

**Test.** `TestPhoneThatHearsOnlyFullWalledLaptopsAsksForTurns`. With real nodes, 8 SOS among 20 phones took 7 to 27 s, and 3 among 32 phones took 18 to 19 s. With no firewall they take 1 to 3 s, so there is little slack here.

**Cost.** None measured. The simulated radio has no one-way paths, so no simulated run changes.

**A lead.** `takeSurvey` also leaves a walled hub out of the hubs that a phone waits for. That may slow a firewalled hub in series with another, which was not tried.
