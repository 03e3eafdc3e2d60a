# A second thinning gave up a new SOS

**Found by** `TestFullPhoneKeepsNewSOSThatArriveAmongOlderOnes`, once, in a full run of CI on a loaded machine. 48 more runs passed. The same load on the fake disk, with syncs at random places, lost one in 1 of 150 seeds.

**Cause.** A message that is newer than most of what is whole outlives a thinning, but that rule was off for a stretch with any segment that new. What a thinning leaves can be little but the new call, which then dates it.
The next thinning took that remnant along with an older neighbour, and the rule was off.

**Fix.** The rule is off only if such segments have most of the stretch's bytes.

**A wrong fix.** I first deleted the exception. Two model testers showed within half an hour why it was there: [status](new-status-costs-sos.md) and [SOS](stale-recent-empties-lot.md) that were all "new" freed nothing, and the lot went in their place.

**Test.** `TestLiveCallOutlivesASecondThinning` is that seed. 1,200 seeds now pass.

**Cost.** None. A remnant that is thinned by itself can still lose its call.
