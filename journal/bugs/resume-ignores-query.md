# A resume dropped a receipt that was in its query

**Found by** a model tester. `POST /v1/inbox/resume?receipt=R` got 200, and a new application then got 0 of 20 messages.

**Cause and fix.** The handler never read its query. It now refuses one, and says where the receipt goes. Status and metrics still ignore theirs, since that loses nothing and monitors add them.

**Test.** `TestResumeRefusesAReceiptInItsQuery`. **Cost.** None.
