# A test of an open bug failed in one run of four

**Found by** CI, which failed on it: "this known bug no longer shows".

**Cause.** The test of [a garbled long alert](cap-restored-desk-mixes-alert.md) sent one alert in two wordings, of three parts each, and expected a mixture. The higher id won each part, and the ids are hashes over the minute in which the test's process began. In 150 of 600 starting times one wording won all three.

**What misled.** Its author, a model, took the test for deterministic, since it has no random source and passed when repeated. But `-count` repeats a test within one process, and so with one starting time.

**Fix.** The bug itself is fixed, and the same two wordings come out whole for all 600 times. The test now wants a whole text. It sends 50 wordings, so that chance cannot hide the bug if it comes back.

**Cost.** None.

**Again, in a test of memory.** The index's test took the process's heap before and after a flood, and wanted 4 MiB more. It usually saw 22. But earlier tests' histories
were still held by their indexes' idle timers, and went when those were collected or fired: under `-race` the heap fell by 12 MiB during three floods, and by 40 during one.
Each flood now runs in a process of its own. So `TestFloodsPushOutNothingAndStayInBounds` can no longer pass by such a fall either.
