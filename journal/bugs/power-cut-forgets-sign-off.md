# A power cut just after a sign-off left a late assignment waiting

**Found by** a model tester, with `power_cut_forgets_sign_off.py`. The job that was on its way was never declined.

**Cause and fix.** The list of crews that have signed off was written in place, with no sync. It now goes by way of a synced draft, as does [the list of cancels that wait for a proof](cancel-before-catch-up.md).

**Test.** `TestTheListOfCrewsThatHaveSignedOffIsReplacedWhole` shows the draft. Only the script cuts the power. **Cost.** Two syncs for each sign-off.
