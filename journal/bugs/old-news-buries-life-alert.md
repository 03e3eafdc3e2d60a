# Old news put the alert of a life in danger out of sight

**Found by** a tester, which is a model, with `notes_bury_life_sos.py`. No release had it.

**Cause.** The desk's news was listed oldest first, ahead of its alarms, and only a few alerts are in view. **Fix.** New calls with a life in danger come first, and at most two alerts of news come before the alarms.

**Test.** `TestOldNewsHidesNoNewLifeInDanger`. The place of the alarms has no test. **Cost.** Such a call moves the other alerts down, so a K pressed in that instant acknowledges it. Its row stays in the list.
