# A flood under many keys buries calls

**Status.** Open: abuse

**For users.** A flood under many keys buries real calls in a crew's list of the latest. If it claims that lives are in danger, it pushes ordinary calls that come during it off full phones. Go by the desk's jobs. False notices push out orders where the desk is not trusted.

**Tests.** `TestKnownBugAFloodUnderManyKeysBuriesACall`, `TestKnownBugFloodThatClaimsLivesPushesLaterCallsOffASmallPhone`, `TestKnownBugAFloodUnderManyKeysPushesOutCallsThatADeskHasActedOn` and `TestKnownBugFalseNoticesPushOutTheOrderOfADeskThatIsNotTrusted`.

**Notes.** A flood under many keys buries real calls in a crew's list of the latest. If it claims that lives are in danger, it pushes ordinary calls that come during it off full phones. False notices push out orders where the desk is not trusted. [A proof, and an attempt that cost every full phone](../flood-under-many-keys.md).
