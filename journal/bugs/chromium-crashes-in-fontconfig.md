# Chromium crashed in its font library under a test (open)

**Found by** a run of CI at `09e29fd`. `TestFormerDesksWaitingCancelIsGivenUpOnceItsPassIsVoid` failed in a navigation, because the browser's own process had died of a segmentation fault.

**What the dump shows.** The fault is inside Debian's `libfontconfig.so.1`, at offset `0x27c79`, among its string functions. It is on one of the pool threads of Chromium 156.0.8078.159,
and not in the process that runs the page. A race between threads over a freed string would look like that, but this is a guess.

**How often.** It is the only dump from a day with well over a thousand starts of the browser. The same test then passed 60 times of 60 on a busy machine.

**Not fixed.** To repeat a test whose browser has died would also hide a page that kills it. Left to try: a newer fontconfig, or a configuration with a single font.

**A hang, not traced.** At about ten times more work than cores, 2 of some 130 runs of the desk's tests hung within seconds of each other, at a page's first keys. In the one that was looked at, the renderer was asleep, not looping, and the browser had just started its audio service. A page makes its `AudioContext` at the first key, so it may have waited for that service. This is a guess. `Tab.Keys` now has a deadline, so a hang fails its own test. Left to try: `--disable-features=AudioServiceOutOfProcess`.
