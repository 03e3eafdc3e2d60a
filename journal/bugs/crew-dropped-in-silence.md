# A crew was dropped from its call with no alert

**Found by** a model tester. The desk closed a call and undid that between two polls of a crew's page, or closed it without having seen her news. The crew no longer counted, and the call left its pinned ones.

**Cause.** The page alerted on a change of state, and never saw one.

**Fix.** It also remembers whether its reader's "on my way" has been made void.

**Test.** `TestCrewIsToldOfACloseThatItsPageNeverSaw`. **Cost.** None.
