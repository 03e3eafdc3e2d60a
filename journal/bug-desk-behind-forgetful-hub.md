# A desk behind a forgetful hub lacked thousands, and said that it was current

**Found by** a model tester, as a lead. In the simulator, with 16 dependants, a new desk ended without 2,100 to 3,700 of a boat's 6,000 SOS on 4 seeds of 8. If the boat came last, the desk lacked most of them on all 8.

**Cause.** A search beyond a forgetful phone reaches only the phones that it is linked to just then. At a hub the boat was waiting for its turn, and had no reason to call.

**Fix.** A forgetful hub keeps the link of the neighbour with room that knows of the most messages, which its asks show (`node/archive.go`). Every other searches that one in its own turn.
A link that brings old messages is kept for 15 s too, so that the archive searches it, and the hub then calls the rest. A dependant whose turn ends before its search calls again, and is not current if that search had found any.
Both cases now end whole on 14 seeds of 14.

| option | result |
| --- | --- |
| A round of turns for each desk | On paper only. The turns grow with the square of the desks. |
| Hold each turn until the archive has searched it | On paper only. Each turn takes half as long again, and an archive of an earlier release would hold each for 3.5 s. |
| Keep the archive's link however busy the hub is | A live SOS took 35 s, with 4 slots and 24 dependants. So under live traffic a link is kept only while at most five phones wait for each other slot. |

**Tests.** `TestNewDeskBehindAForgetfulHubGetsWhatAnotherDependantHas` and `TestLateBoatsOldSOSCrossAForgetfulHub`.

**Cost.** One slot of a forgetful hub, and at times two. With 4 slots and 16 dependants, the median spread of a live SOS went from 9 or 10 s to 11 or 12 s.

**Left over.** A hub that is too busy to keep a link has the bug still (`TestNewDeskBehindABusyForgetfulHubIsNotCurrentTooSoon`). With three desks, the last had a late boat's SOS after up to three minutes or so,
and said that it was current for up to 76 s of those.

A model tester found it worse with more. Twelve desks take turns at a hub of cap 4, and three boats bring 3,000 old SOS each. After three minutes every desk lacks 1,900 or more, and some say that they are current
(`TestManyDesksBehindAForgetfulHubGetWhatSeveralBoatsBring`). Only one boat is kept at a time, and with two links kept, half as many turns are left to carry each message to each desk.
So this is slower than `e3c66b8`, where in one run beside it four desks lacked only 11. But there the catch-up had then stopped, with two more desks that said they were current and lacked about 2,000.
To keep also any link that knows of far fewer messages than the archive was tried, and in that run was no better.
