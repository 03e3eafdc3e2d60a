# Making room before a write

A resume's list could take a folder to 125% of its limit for some seconds, and a burst of SOS that outran thinning was refused. A run of small hand-overs could be too.
All now wait while the store thins, without its lock. 175,000 ids on a full folder of 40 MB took 1.5 s and 102% of the limit, and take 3.8 s and 84% (one run each, on a loaded machine).
Thinning inside the call was simpler, but would hold up relaying for as long as a quarter of the folder takes to rewrite. While a lowered limit is being met an SOS does not wait, since cutting
13 MB down to 1 MB took 24 s.

A list that is too long stays refused, since no folder can hold any list. The application has the ids anyway, so `Consume` and the `inbox` command leave out the repeats themselves. `Consume` has nowhere
to note that it must, so it has the application keep a receipt that no node knows. A refused resume used to undo the list before it, and now changes nothing.

Waiting did not cure the hand-overs: 4 runs in 10 still failed on a folder full of its own 20-byte SOS. Thinning had been making it larger, by 12 bytes for each record that stays, and when it lagged behind the sends
that came out of the marks' room. A segment that could only grow is now left whole. Holding back a tenth of the whole segments' size instead would make an SOS wait for hundreds of megabytes to be rewritten.

## A wait that a catch-up prolongs

The outside check's `forgetful` act restores a relay of 300 KB while a catch-up fills it. A resume of 1,057 ids then waited 8.4 s, in which the folder stayed at 270 KB: the catch-up took
all that thinning freed. Four own SOS needed only a few hundred bytes, but the store kept one size for all that waited, so they waited as long. An own status did not wait at all, and got 507.

Each refusal now carries the size at which that write fits, status waits too, and others' messages get half of what is freed while anything waits. To refuse them all was simpler, but a list of
millions would then keep new calls out of a desk's feed for as long as hundreds of megabytes take to rewrite. Without the half, the store's test has not found the resume's room after 1,000 steps.
