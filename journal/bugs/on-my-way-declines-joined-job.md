# Going back to a row declined the job on its duplicate

**Found by** a model tester, with `on_my_way_declines_joined_job`.

**Cause and fix.** The copied `resolved` was undone by a `withdraw`. A call that the crew was given, or was going to, now gets `on_my_way` itself.

**Test.** `TestGoingBackToARowDeclinesNoneOfItsJobs`.
