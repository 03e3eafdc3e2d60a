# An SOS that the neighbours had stayed "not passed", since nobody was asked

**Found by** [the long outside check](../design/last-check.md#an-sos-stayed-not-passed-for-88-s), whose record is gone. So the first cause below fits what was noted, but is not proven to be that run's.
It does not explain the 80 s of `catching_up`.

**Cause.** At a start the store lists the own messages that await word, and it stopped at the ledger's count of them. A replay can find the note that a message has passed, and not the message, which damage has taken.
The count is then one short until the corrections have run, and the list was never read again. So the oldest was in no round and no sweep until the next start.
It showed only if the neighbours had the message already, since one that they fetch is asked about as it goes out. A restore can bring such a replay long after the damage.

| 60 runs of a full store, with kills and | lists that were short, before | after |
| --- | --- | --- |
| restores of copies made while it ran | 0 | |
| those, and damage to own messages | 9 | 0 |

**A second cause** was found by reading. Rounds pause while live messages wait. An SOS whose one question was in vain then stayed not passed for the whole overload:
if the neighbour got it later from another, or a failed sync lost the answer.

**Wrong guess.** That a node asks only once it is level. It asks from its first tick.

**Fix.** The list is read to its end. While rounds pause, each link is still asked about SOS that have waited 3 s, within the rounds' share. Both only add questions, so "passed" needs the same proof.

**Status** at first still waited for the end of the overload. It is now asked about in the same way, once it has waited 3 s more than the delay of fresh messages.
It has a pace of its own, or a long list of status would put off the next question about an SOS. So vain questions can take two hundredths of a link, if both kinds have long lists.
`TestStatusThatANeighbourHasPassesDuringAnOverload` fails at `1bdd30c8`.

**Tests.** `TestLossOfAPassedMessageHidesNoneThatAwaitsWord`, `TestSOSSavedJustBeforeAKillPassesThoughAnEarlierOneIsDamaged` and `TestSOSWhoseFirstQuestionWasInVainPassesDuringAnOverload`. All fail at `04b7b438`.

**Cost.** The new questions change the record of `phone-surge` on seeds 1 and 6 of six. SOS p99 went from 10.8 to 10.9 s, and stayed at 9.4 s. Nine other scenarios with no disk limit give the same bytes on seed 1.
