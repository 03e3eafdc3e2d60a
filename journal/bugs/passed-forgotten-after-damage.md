# An SOS that had passed showed as not passed, after damage (open)

**Found by** CI's upgrade from `8177236a`, at `558f45c5`, in one of three such runs. The verdict `passed` broke three times, for one message. The same code had kept it in the run before.

**What the record shows.** The desk had been upgraded two minutes earlier. Its own SOS had passed at 127.6 s. At 165.1 s it was killed, one of its files was damaged, and it started.
It still showed the SOS as passed then, and after another kill. After a third start, at 169.8 s, it showed it as not passed, until 173.2 s, by when it had also been restored. No message was lost.
The log names damage in one `log.*` twice, some seconds apart.

**The cause is not traced.** My guess is that the word that it had passed was in the damaged file, and that a later start no longer read it. The judge forgets what had passed only at the moment of the damage.
`custody` has not changed since `d15e774e`, but the store has, so this may be new.

**No test** shows it on demand. Left to try: damage the log that holds such a word, and start three times, on this version and on `d15e774e`.
