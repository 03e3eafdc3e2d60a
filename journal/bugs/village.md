# A village's newcomer lacked open calls, and showed ended ones

**Found by** [`bench/days -village -seed 71`](../design/matters.md#long-runs). Its newcomer had 412 of 436 open calls, and showed 94 ended ones as open. A second run gave 617 of 617 and 122: the desk had lost calls that it was to close, so more stayed open.
The trials below began from copies of the seven folders at hour 72, which takes half a minute. The *small village* has phones of 3.5 MB and lasts a day. Its phones end as full as those of 10 MB do after three.

There were five causes. On day 3 a phone's own messages take 5.3 MB and its ledger 2 MB, so it has about two hours of SOS.

## Open calls were lost

**Cause.** A segment's open calls are kept as one piece, which counted as a whole block against a quarter of the room. A call that stays open is mostly alone in its segment, so 4 KB went for about 300 bytes. The five homes ended with 282 to 391 of 617.

| Option | Result |
| --- | --- |
| Pieces of different segments share a file | On paper. It gains most, but a pack must be written again to free a piece, so freeing room would need room. It also needs a new folder version. |
| **A quarter of the room by bytes, and half by blocks. The ledger's memory makes way for those** | Chosen. Every phone had every open call, in both villages. 120 pieces took 0.5 MB of blocks for 60 KB. |

**Test.** `TestFullPhoneGivesANewcomerOpenCallsThatCameFarApart`.

## Boats never learnt that calls had ended

**Cause.** A boat is away for up to four hours, and a full folder had a use only for SOS as new as all that it keeps. So it never fetched the ends of calls that it held, its own among them, and named those as open for good. Each boat had over 20. Its neighbours could not name the ends, having given them up.

**Fix.** A node that lists its matters fetches every SOS that it has missed, if that is at most twice its limit (`store/follow.go`). The store already keeps what matters of those, and gives the rest up first.
A question about particular calls would cost far less air, but needs a new record through pipes, and an index by call at every holder. It was not built.

**Test.** `TestFullPhoneThatReturnsLearnsWhichCallsHaveEnded`, whose phone passes on 21 calls for 10 without it.

## Ends were given up before their calls came

**Cause.** A catch-up brings the newest first, and old files go first. A call that came after its end had gone was open, and so was kept.

| Option | Result |
| --- | --- |
| One floor, under which a full node fetches only calls that are named as open | On paper. Pipes name nothing, so a full relay would refuse the old open calls that a boat brings. |
| Keep ends whose calls have not come, as pieces | On paper. A desk's 12,000 closes are 2 MB, where a phone has 0.4 MB for words. |
| Store the call, and hide it | On paper. Two dozen places take a hidden record for a twin. |
| **Remember 8 bytes for each end that goes, and note its call as had when it comes** | Chosen (`store/ended.go`). The ledger already had ids with no number, from upgrades, so the format is the same. |

A wrong end would lose an SOS. So the hash has a secret seed and the whole key and device, a close counts only if its key is trusted when the call comes, and any update, note, reopening or join keeps the call.

**Tests.** `TestNewcomerThatFillsUpFromSeveralHoldersShowsNoEndedCall`, `TestACallThatComesAfterItsEndHasGoneIsGivenUpToo`, and `TestEffectsEndNoCallThatIsOpen`, which holds that reading against the real rules.

## The newcomer left holes

**Causes.** The date from which a full folder wants SOS followed the middle of its logs, so it fell whenever old messages came. And a pipe's fetch dropped keys while there was no room, and went on to older ones.

| Step, each on top of the last | Ended calls that the newcomer showed as open |
| --- | --- |
| The three fixes above | 235 |
| That date only rises | 38 |
| A newcomer follows SOS from before its start too, up to its limit | 51 |
| Up to twice its limit, which is all 60,000 | 0. From another run's folders, up to 280 for the first 40 s |
| A pipe fetches no SOS from beyond a gap | From those folders, 22 after 3 s, and none from 6 s on. From seed 71's, 232 for 21 s, until the next round |
| A pipe waits until the search has listed all newer SOS | None at any third second, in 3 trials of 4. The other had 410 once |

**Wrong guess.** The stop at a gap had once been tried alone, and dropped as useless. The other causes had hidden it.

**Test.** `TestPipeLeavesNoGapAmongTheSOSOfANodeThatIsShortOfRoom`.

## The cost of a message

**Wrong guess.** `filesNear` is not in the profile. Day 3 is the day on which phones begin to forget keys. These are seconds of CPU for all seven, in the 12 hours from noon, when day 2 took about 200.

| What grew | By | Cure |
| --- | --- | --- |
| Each search between neighbours went down to the edge of what one had forgotten | 32 | That one answers with the range above the edge. To find each rank faster had saved only a third. |
| The desk's script asked each second for calls that the desk had lost | 32 | It no longer loses them. |
| Each look at the status found the newest missed key again, and each call through pipes listed the same ones | 24; 11 | The answers are kept until the missed keys change. |
| Each round of upkeep looked at every file, for dead sectors and for packing | 11, in a morning | It looks when something has changed. |
| The ledger is written again at each step of forgetting | 15 | None, but for a quicker scan. Larger steps would change what every simulated disk forgets. |

## What is left

- The ends are remembered only until a restart, and only for calls with no update or note.
- A node does not follow SOS from before one that an earlier run gave up. Boats that were restarted while away had about 20 ended calls each as open.
- A node that has missed more than twice its limit can be left with a hole, where a search had listed an older range before a newer.
- A phone that forgets a time before its messages have come cannot fetch them. In the small village, one boat had 19 of the other's ended calls as open.
- A newcomer can still show ended calls while it fetches. The whole run of seed 71 had 303 after 30 s, with every step above. That is not traced. A search between neighbours has neither rule of the pipe's, and is the first place to look.
- Phones of 8 MB cannot hold this village: a phone's own messages pass five eighths of that, and its status is then refused by design.
