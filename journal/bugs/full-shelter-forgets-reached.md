# A full shelter forgot that a call had reached the desk

**Found by** a model tester (`full_shelter_forgets_reached`). The call stayed, and its receipt went.

**Cause.** A desk's word is about up to 150 calls, so the store keeps it with none.

**Fix.** The index notes each receipt that it shows for an own call, in `cache/receipts`. It counts only while its key is trusted.

**Test.** `TestAnOwnCallThatHasReachedTheDeskStaysSo`, which failed before.

**Not chosen.** A desk that repeated receipts would take 80 minutes to go round 4,000 calls. Keeping the words would use up the room for closes.

**What is left.** The file has the latest 3,072 to 4,096, and is in no backup. The index also notes a receipt as history loses it, whether or not anybody has looked at the call: `TestAReceiptThatNobodyHasLookedAtOutlastsItsWord`, which failed when a second model later took that out.

**Where nobody was reading.** A station's index reads every message, but another node's only while somebody asks, so a receipt could come and go unread. Such a node now follows its history once its folder is a quarter full and it trusts a key. It parses only its own and trusted messages, and keeps no tables. Test: `TestAFullNodeThatIsNoStationKeepsAReceiptThatNobodyHasRead`, which failed with that taken out. It costs one pass over history at each start or change of trust, and a look up to four times a second while messages come.
