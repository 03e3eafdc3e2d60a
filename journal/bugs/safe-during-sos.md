# A caller was found as safe during her SOS

**Found by** a model tester, with `safe_during_her_sos`. A relative read "Said: I am safe", at a node that held her call.

**Cause.** Check-ins were never compared with calls. **Fix.** One is left out while the same phone has a real call open under that name, with a later plea. Her page alerts her to each of its check-ins, whatever their names.

**Test.** `TestNobodyFindsHerSafeDuringHerSOS`. **Cost.** A search that finds a name takes one pass over the calls.
