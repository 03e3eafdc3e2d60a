# A damaged message of a lost batch was never delivered

**Found by** a model tester. `floodlight inbox` met a closed pipe, one byte of an SOS in that batch went bad, and the node fetched it again. No later run printed it, or said so.

**Cause.** The store excludes a damaged message that was handed over. An application that had lost the batch was sent to the gap, and the new copy lies after that.

**Fix.** Damage to the last batch makes the store forget the receipt before it. An application that kept the batch notices nothing. One that lost it is
asked what it has, and gets the rest. Damage may also be found only while a gap is being read, so damage in the gap that the latest batch reported closes the inbox for a resume too. A start finds that gap again, unless a checkpoint has come since.

**Not taken.** A wider gap: the new copy may come at any time later. Closing the inbox for every application: the last batch is always unconfirmed.

**Test.** `TestDamageToALostBatchLeadsToAResume`, `TestDamageThatIsFoundWhileAGapIsReadLeadsToAResume`. **Cost.** One mark, and a resume, after such damage.
