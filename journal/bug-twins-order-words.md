# A retry from a restored disk can order a script's words differently at two nodes (open)

**Found by** a model tester, as a lead. A script with no `seq` says "on my way" and takes it back. Its node is restored, and the script retries the first under its key. A node that gets the retry first counts the crew as coming, for an hour, and the others do not.

**Cause.** The retry is a twin: the same id with a later time. History shows the first of the two to arrive, and a word with no `seq` is ordered by its time.

**Why it stays.** Nothing was built. The index of calls never sees the other twin, and to show it would put an id into history twice. The page, the commands and the mobile library give a `seq`, which is in the body and so the same in both.

**Test.** `TestARetryFromARestoredDiskOrdersAScriptsWordsAlikeEverywhere` is expected to fail.
