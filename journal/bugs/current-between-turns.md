# A phone with a companion said that it was current between the turns of a catch-up

**Found by** a model tester, on real nodes, for [a forgetful phone's recall](recall-not-resumed.md). The model that fixed it found the same of any phone whose backlog takes more than one turn at a hub.

**Cause.** Only links that were up counted. When the turn ended, the phone was level with the one neighbour that it had left. The reason to call again was one flag, too, which the end of any other link cleared.

**Fix.** A bridge that ends while the node is still waiting for it leaves its phone *due* a turn, in the passive view (`membership/again.go`). While any is due the node is not current, and calls it.
That lapses once the phone has for 15 s been unheard, or in the node's own piece, and holds again if it comes back. The 15 s cover a companion's own turn at the hub, which joins the two pieces for a moment.
A neighbour that is closed as useless, or banned, is due nothing.

**Left out.** A search beyond a forgetful hub that is cut short at a node that was current, and has found nothing, only makes it call again. Under live traffic that can end any turn.

**Tests.** `TestDependantWithACompanionIsNotCurrentBetweenTheTurnsOfARecall`, `TestDependantWithACompanionIsNotCurrentBetweenTheTurnsOfAFetch`, `TestDependantWithACompanionIsCurrentWhileItsHubIsGone` and `TestDependantCallsAgainToFinishARecallThoughAnotherLinkHasEnded`.

On real nodes, six phones with companions took turns to fetch 3,000 SOS from a hub of three slots. Asked twice a second, they wrongly said 133 times that they were current, and with the fix never. They were current 16 s after the hub had been killed.

**Cost.** `catching_up` can last 15 s longer after a bridge has broken during a catch-up. A phone that is heard, and never lets a catch-up finish, keeps it true, as it would over a lasting link.
In 32 simulated hubs of 12 dependants, with and without limits, companions and live traffic, dials and the time spent catching up were as before, and no quiet mesh dialled once it had caught up.
