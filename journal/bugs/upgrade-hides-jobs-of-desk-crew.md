# An upgrade hid the jobs of a crew that has the desk's token

**Found by** a model tester (`upgrade_hides_jobs_of_desk_token_crew`): its list was empty, and the desk saw it twice, with the job waiting. No release had this.

**Cause.** That role's device became a hash, and a crew's id comes from its device.

**Fix.** A crew that is known by its plain device goes on under it. That device is public already.

**Test.** `TestACrewOnTheListUnderItsPlainDeviceKeepsItsJobsWithTheDesksToken`.

**Cost.** One more read of the index for such a crew's acts. While the index is rebuilt, an answer may still go out under the hash.
