# A full phone gives up open calls

**Status.** Open: missing

**For users.** After days, phones of 10 MB that are half full of their own messages can fail to give a newcomer some open calls. Give them room.

**Tests.** `TestKnownBugFullPhoneGivesUpOpenCallsThatCameFarApart`.

**Notes.** A full phone gives up open calls that came far apart, though they would take little of its room. After three days, a newcomer to a village of such phones lacked 24 of 436. [Each segment's open calls take a block](../village.md#open-calls-are-lost). Merge the pieces of different segments.
