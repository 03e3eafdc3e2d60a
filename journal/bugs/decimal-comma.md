# A limit of 1,5GB was read as 15 GB

**Found by** a model tester. The folder could grow to ten times what was meant.

**Cause and fix.** The library that reads sizes drops every comma. One that does not mark off thousands is now refused.

**Test.** `TestCommandLineMistakes`. **Cost.** None.
