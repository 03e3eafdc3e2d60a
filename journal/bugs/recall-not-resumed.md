# A phone with a companion never finished a recall that a hub had cut short

**Found by** a model tester, on real nodes. Forgetful phones took turns at a hub, and each was linked to one other phone. After 90 s, 4 of 12 lacked a boat's ten older SOS, and said that they were current.
[No turn waits for a recall](fast-clock-hides-present.md) any more, which brought this in. No release fetches those messages at all.

**Cause.** Only a node with no link at all called for another turn.

**Fix.** A node whose last link to end had an unfinished recall or search calls again, whatever other links it has.

**Test.** `TestDependantWithACompanionCallsAgainToFinishARecall`.

**Cost.** More turns at such a hub, ever more rarely once they bring nothing.

It left two bugs, which are fixed too: the phone [said that it was current between those turns](current-between-turns.md), and [did not call for what damage had cost it](loss-no-call.md).
