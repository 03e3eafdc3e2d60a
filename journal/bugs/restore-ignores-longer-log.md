# A later backup added nothing to a spare that had been started once

A tester, which was a model, found it at `8177236a` with the script `newer_backup_is_ignored`. The spare lacked all 60 calls of the second day, and `restore` exited 0.

**Cause.** The spare's start had closed the desk's open segment at its length of that day. The next start took the rest of the longer log for a torn write.

**Fix.** A start makes a stray of whatever a log has past its segment's end, and adds others' messages from it. Own messages come by their own file, since a refused send can lie in such a tail. What the tail says was handed over is not handed over again.

**Test.** `TestRestoresInAnyOrderKeepAllThatEitherSideHeld`, which failed without the fix. The script now passes.

That test uses the real `Restore` on two machines, with kills, two restores running, and starts on older copies. It failed on 9 of 40 seeds before, and passes 1,500. Its folders have room; full ones have tests of their own.

**Wrong guesses.** The first version believed every record of a hand-over in a tail. `TestPowerCutAtEveryStep` then lost a message, since a hand-over counts only once its seal follows. It also took every log for one with a tail, since a closed log ends in a seal that its summary does not count.

**Cost.** A start reads each such tail until its log goes. No format changed.
