# A full hub whose dependants take turns stranded a boat's SOS

**Found by** a model tester. A hub of 1 MB had 16 sole dependants. A desk that came after the boat's turn still lacked 112 to 7,000 of its SOS after 75 s, and the boat never linked again.

**Cause.** A full hub passes old messages on only between links that are up together. By their keys the hub and the boat were level, so the boat did not call for ten minutes, and a turn ended as soon as the keys agreed.

**Fix.** While errands begin or end, a node that has phones waiting changes the mark in its beacon, so they call again. A link that is bringing their messages gets its whole turn.
The link with the most errands is worth as much as one between hubs, so it stays while the others take turns.

**Test.** `TestFullHubCallsABoatBackForADesk`.

**Cost.** A round of turns for all dependants whenever errands begin, and one slot fewer for turns while they run. Rounds that bring nothing are spaced, by up to 30 s.

**A regression.** At first every new errand called a round, and every link that was being asked got a whole turn. A model tester let the boat leave: the dependants then dialled without end, and a new SOS took up to 27 s.
`TestErrandsThatNobodyCanAnswerCallEverFewerRoundsOfTurns` covers the rounds. `TestVainErrandsDoNotSlowAFullHubsTurns` covers the length of the turns, which shows at 2 Mbit/s.

## After vain errands

The rest between rounds doubled up to ten minutes, and a desk that came meanwhile waited that long. It now stops at 30 s (`TestFullHubCallsARoundSoonAfterLongVainErrands`).
A rest that only new keys or new askers cut short would miss a boat that returns with an old key. The cost is a round every 30 s, for as long as dependants ask in vain for different messages.

That alone changed nothing in a simulated world where one boat had left and another had stayed (`TestFullHubCallsABoatBackAfterAnotherHasLeft`): after a minute the desk lacked 33 and 514 SOS, on two seeds of three. A model's trace showed three more causes.

- Each turn of an asker put its keys in the line again, and every copy was asked for. The line had 20,000 entries for 2,000 errands. An errand now has one place.
- Room in the puller went to the first link at each tick, so the others were asked nothing for seconds. A denial now wakes them all.
- A turn ended before the link had been asked, and the next began at the same vain keys. A hub may now ask 10 s ahead of the pace for vain questions, which is 0.1 s of airtime a turn, and a turn lasts while it asks without a rest.

On 12 seeds the desk now has all in 8 to 15 s. At 2 Mbit/s a new SOS among 24 dependants takes 17 to 20 s, from 32 to 48 s.

## Behind more vain errands than a turn covers

A turn covers about 14,000 vain keys at 20 Mbit/s, and 1,000 on Bluetooth. Messages behind more than that were never asked for, unless the hub kept the link for longer.

**Fix.** [Every other turn with a phone goes on](boat-behind-unavailable-keys.md#status-in-short-turns) after the last errand that it denied. That is by kind, and a kind whose errands have all been asked for begins again, so status does not go ahead of a few SOS.
Such a turn calls for another round.

**Test.** `TestErrandBehindManyVainOnesIsRunInShortTurns`.

**Cost.** While that many vain errands stand, the hub may call a round every 30 s. An errand near the front can come a round later. One far back still misses its deadline.
