# A Cancel for one area still withdrew a block with none, if an earlier release had relayed it

**Found by** a model that read [the fix for new notices](cap-block-with-no-area.md), and shown on a real desk.

**Cause.** That fix marks a notice when it is sent. Those of `5668655` and before have no mark, and reading their alert again sends nothing.

**Fix.** Where an alert's record is from an earlier release, or says that it has such a block, the notice's text shows which block that is.

**Test.** `TestABlockWithNoAreaOfAnEarlierReleasesNoticeOutlastsTheOthers`.

**Cost.** A text does not say its language. So in a notice of an earlier release, a translation that names no area also stands, and the command names it.

**Test today.** `TestAlertsFollowWhatAnEarlierReleaseNoted`, only in part: each of its orders' blocks has an area. The tests that are named above are gone.
