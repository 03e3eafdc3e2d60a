# An order stood in silence once its chain had reworded its area

**Found by** a model tester, in two stories, each with exit code 0. An Update renamed its area, and the Cancel referred to both alerts but repeated the first one's words. And after a Cancel for Zone 1, an Update that referred only to that Cancel called the rest "Zone 2 and Mill Lane", which left the first order for Zone 2.

**Cause.** Both were taken to be about other places, with no doubt.

**Fix.** Each is now a doubt: the order stands, and the command fails and names it. It is not ended, since but for the words these are an order that has moved and the end of the place that it left, and a new warning beside an order.

**Tests.** `TestAnOrderThatMayHaveEndedStandsAndIsNamed`. One story of `TestAnEndThatMayMeanAnUnreadAlertIsAFailure` was the first of these and expected no failure. It now expects this one.

**Cost.** The command also fails where the order had truly moved. Someone must still withdraw the notice: [nothing tells which is meant](cap-outdated-stands.md).

**Test today.** `TestAnOrderInDoubtStandsWithTheOtherWordsBesideIt`. An order in doubt now stands, and the desk is asked. The tests that are named above are gone.
