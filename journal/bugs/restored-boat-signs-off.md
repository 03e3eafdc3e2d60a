# A crew that signed off at a restored node was still coming

**Found by** a model tester, with `restored_boat_signs_off_but_is_coming`.

**Cause.** Signing off withdraws the claims that the node has, and this one had not got its own back yet.

**Fix.** For an hour after a signing off, which is as long as a claim counts, the node gives up each job that reaches it, unless the crew has set out again. That covers an assignment that crossed the signing off too. `cache/signed-off` lists those crews across a restart. Having readers weigh a sign-off against claims was rejected: a call's row and its place in the feed rest on its own messages alone, and earlier releases would not follow.

**Tests.** `TestACrewThatSignsOffBeforeItsRestoredPhoneCatchesUpTurnsBack`, and the seeded `TestRandomShiftsOfACrewWhoseNodeIsRestored`. That found three faults in the first fix: jobs under a former key, and a signing off that was not sent, because an older one had come back or because the crew had answered calls since its last.

**Cost.** In that hour the node looks at those crews' jobs up to once a second. If it is switched off before its claim has come back, the claim lapses in its time.
