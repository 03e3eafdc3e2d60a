# The inbox command repeated a batch after a restore

**Found by** a model tester. A run ended inside a batch, the folder was restored from a copy made at its last receipt, and the next run printed all 50 lines again.

**Cause.** A run that is cut off keeps its old receipt, which the copy knows. So nothing led to a resume, and a batch was never checked against the ledger.

**Fix.** The ledger leaves out of every batch the ids that no new receipt has followed. Any folder that knows a later receipt has handed over all the others.

**Not taken.** Checking against every id: 16 bytes of memory for each message ever printed, and a sort at each run.

**Test.** `TestLedgerRepeatsNothingOfABatchThatWasCutOff`. **Cost.** Up to 256 ids in memory for each run that was cut off.
