# The desk's role published a resident's secret

**Found by** a model tester, with `desk_sheet_leaks_device`. Whoever read one note could cancel her call.

**Cause and fix.** The desk's role sent its device unhashed. It is now hashed, with another salt than a guest's. Calls and claims under the plain device go on under it.

**Test.** `TestTheDesksRoleDoesNotPublishAResidentsSecret`. A hash in base64 failed `TestCallsAndActsAreShortOnALink`, so it is hex. **Cost.** A crew that uses the desk's token gets a new id. A secret that was published stays so.
