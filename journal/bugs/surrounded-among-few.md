# A phone that strangers surround stayed cut off, if it heard few others

**Found** by a model, in a trace of a hostile town ([storms](../design/link-storms.md#strangers)). With six honest phones and four strangers all in range, three of four
hostile ways kept an SOS from the others for good. The surrounded phone's own SOS did not get out either.

**Cause.** Strangers gave both sides one label. A node found out that it was starved only from two thirds of twelve or more beacons, since a starved node closes even bridges.

**Fix.** A phone whose beacon shows for 10 s that a message does not cross is taken to be in another piece (`membership/gap.go`). No link may have brought any meanwhile, and either it names a fresh message that the node lacks,
or its mark has not changed since before the node's own message. So each end can tell, and the one that is called believes the other. A liar gains only what a false label gives it.
Over six hostile ways, 1 to 30 honest phones, both directions and eight seeds, all 384 SOS arrived, within 20 s.

**What failed.** Counting from the last beacon that showed no gap: behind a scan filter that is 11 s old. And under `tease` the new link was closed as spare after 2 s, since the message had been asked of a stranger.
The ends then took each other to be level. Such a link now has its whole turn, and a gap counts as news.
A node that is being fed at first looked for gaps too, and the test village's slowest SOS under `spam` took 26 s: a spammer takes in nothing, so it always seems behind.

**Tests.** `TestSurroundedPhoneAmongFewGetsTheOnlyMessage`, `TestSurroundedPhoneGetsItsOnlyMessageOut` and `gap_test.go`.

**Cost.** An honest phone that a message takes over 10 s to reach may be dialled. Nothing on the wire changes.

## A meeting long after the message

A mark was fresh for 30 s, so a phone that met honest ones only after 20 s waited for the next message.
Two attempts were not kept. The table counts simulated runs that kept every promise, of 32: six honest phones, four hostile ways, both directions and four seeds.

| they meet this long after the SOS | 10 s | 22 s | 26 s | 40 s |
| --- | --- | --- | --- | --- |
| as it is | 23 | 8 | 8 | 8 |
| a mark that was heard fresh stays so for 20 s | 23 | 20 | 19 | 8 |
| every mark counts as fresh for 20 s after it is first heard | 32 | 32 | 32 | 32 |

The first only moves the limit from 20 s to 30 s. The second mends the case, but a node that has just started names a random mark, which then looks like a message.
So quiet meshes dial for nothing, and `TestBrokenBridgeIsDialledAgainAtOnce` and `TestReturnToASilentCrowdIsNotTakenForStarving` fail. It needs a beacon that says whether its mark is a message's.
The first column shows that an earlier meeting can fail too, mostly for the surrounded phone's own SOS.

**Fix.** A beacon now also says that its message was fresh when it came, however long ago. Earlier releases ignore the flag. A node that lacks such a message dials as for a fresh one.
Those dials grow rarer until a link brings something, since the node may have the message and not find it by its mark: without that, a crowd drew over 100 dials in each twenty minutes.
A node whose last message is its own believes a caller that has long named another.

**Tests.** `TestSurroundedPhoneExchangesAnOldMessageWithPhonesThatItMeets` meets 65 s after the SOS. It never came in 18 runs of 24, and now comes in 96 of 96. Also `TestDialsForAnOldMessageThatNeverComesGrowRare`.

**Left.** A phone that has restarted, or whose last message came late, sets no flag (`TestKnownBugSurroundedPhoneDoesNotCallOneThatGotAMessageLate`). A catch-up ends with its oldest message, so those marks would set whole quiet meshes dialling.
