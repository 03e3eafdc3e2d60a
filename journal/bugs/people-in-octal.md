# `send --people 010` called for 8 people

**Found by** a model tester, as a lead. A script that pads its numbers would send a wrong count.

**Cause.** The library for flags reads a leading zero as octal.

**Fix.** The flag is read in decimal.

**Test.** `TestPeopleAreCountedInDecimal`. **Cost.** `0x10` is now refused.
