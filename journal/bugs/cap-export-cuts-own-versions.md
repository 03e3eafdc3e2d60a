# A busy call's CAP message did not end the first versions that its own desk had given

**Found by** a run of CI, in which `TestEachCAPMessageEndsAllBeforeIt` drew a call with 18 messages. A reader that had only an early Update would have kept it in force after the Cancel.

**Cause.** References stop at 1,000, and each stage was listed with all its variants before the next. [The names for partly trusted closes](cap-export-same-name.md) had doubled those, so the desk's own early stages no longer fitted.

**Fix.** The desk's own stages come first, in the form that the call has now (with or without its first message), and may number 4,000. No story of that test can reach so many.

**Test.** `TestABusyCallsCAPMessageEndsItsFirstVersions`. The seed that failed passes, and so do 10,000 new stories.

**Cost.** A message about a call with dozens of lapsed claims and several closes can take about 500 KB, where it took 130. Past 4,000 the earliest versions are still left out: the export keeps no record of what it gave.
