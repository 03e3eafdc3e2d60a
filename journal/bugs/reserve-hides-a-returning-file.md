# A file of own messages that had been away never came back whole

**Found by** the store's model, in seed 66002362. A saved SOS stayed out of history until the next start.

**Cause.** The file was away at a start, and the reserve still had its first writes. So the start saw a short file, and took it for measured. When the whole one was back, no listing looked at it again.

**Fix.** A listing also takes in an earlier start's file of own messages that is longer than it was measured.

**Test.** `TestOwnFileThatWasAwayComesBackThoughTheReserveHadItsBeginning`, which failed before.
