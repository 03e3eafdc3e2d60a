# A lone holder is found late

**Status.** Open: late

**For users.** An old message that only one of hundreds of full phones holds can take minutes to be found.

**Tests.** `TestKnownBugLoneHolderAmongHundredsOfFullPhonesIsFoundLate`.

**Notes.** [A lone holder](../desk-asks-only-32-full-phones.md) among many hundreds of full phones is found only after minutes. It took 124 s among 900.
