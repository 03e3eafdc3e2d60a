# One dead `sent` file took a tiny folder past its limit

**Found by** the store's model, in seeds 11007098 and 62000909. A folder of 25 blocks took 170.

**Cause.** A fold waited five rounds for a file that could not be read, and a catch-up made 131 more meanwhile.

**Fix.** Each file waits by itself, and the others are folded.

**Test.** `TestOneDeadFileOfSendersLetsNoOthersPileUp`, which had 203 such files before.

**Still open.** If no `sent` file can be read, new ones too, they pile up for five rounds as before: `TestKnownBugFilesOfSendersPileUpWhileNoneCanBeRead`.
