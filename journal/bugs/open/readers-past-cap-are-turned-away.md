# Readers past the cap are turned away

**Status.** Open: abuse

**For users.** Past 1,024 connections to the API, new readers are turned away. Sends get in. Share one follower.

**Tests.** `TestKnownBugReadersBeyondTheCapAreClosed`.

**Notes.** [Some cap is needed](../crowd-starves-readers.md).
