# "Still on my way" hid the words of the earlier claim

**Found by** the pages' seeded test, which a model wrote. A crew said "on my way" twice out of reach, each time with words. The caller never saw the first.

**Cause.** A call listed only each helper's latest reply of each kind. **Fix.** It also lists her latest with each text.

**Test.** `TestPagesSaveEachWordOnceAndAlertAllOthers`, seed 1. **Cost.** Calls can have more `replies`.
