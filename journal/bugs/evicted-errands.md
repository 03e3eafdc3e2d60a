# Errands that made way were never run again

**Found by** a model tester. A town lacked over 32,768 keys, and the newest 2,500 never came, though their boat returned.

**Cause.** A relay drops its oldest errands and tells nobody, and each link was asked once.

**Fix.** While anything that it has a use for is unavailable, a node asks each link again, 20 s after the last pass ended.

**Test.** `TestNodeGoesOnAskingForWhatItLacks`.

**Cost.** Up to 1% of the radio for each link, for as long as messages are unavailable.
