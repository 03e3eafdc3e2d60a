# One wrong clock made a full phone give up SOS to keep status

**Found by** a model tester, in [a wrong fix](live-call-dates-its-remnant.md). A 4 MB phone kept 118 of 250 small SOS, when one sender's clock was an hour slow. With that fix mended it kept 137 of 257 when one was 100 s fast.

**Cause.** Status that was newer than most of what is whole outlived a thinning. The segment freed little, so its level rose, and its SOS went by lot.

**Fix.** Only an SOS stays for being new.

**Test.** `TestStatusFromAClockThatIsALittleFastCostsNoSOS`. **Cost.** A live status that comes among old backlog is thinned with it, as in `7fbccfa`.
