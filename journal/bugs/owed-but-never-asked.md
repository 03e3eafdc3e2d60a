# A forgetful relay waited for messages that it never asked for

**Found by** the outside check, in 1 run of about 25 of the act `forgetful`. A relay said `catching_up` with 101 unavailable for 80 s, beside a town that had them all.

**Cause.** It still wanted keys that its store had forgotten meanwhile, and a link was asked only if the store itself lacked some.

**Fix.** Those keys count too.

**Test.** `TestNodeAsksForWhatItAwaitsEvenOnceItsStoreHasForgottenTheKeys`.

**Cost.** None.

A later run showed the same symptom: [relay-awaits-one-key.md](relay-awaits-one-key.md).
