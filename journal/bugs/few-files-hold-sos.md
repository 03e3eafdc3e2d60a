# With few files, silent clients held an SOS

**Found by** a model tester. With a hard limit of 256 files and 260 silent clients, an SOS waited 19 s.

**Cause.** The doorman made room at 256 connections, which such a process never reaches. The clients also took the store's files.

**Fix.** The caps come from the limit: a quarter for the API, half for `--https`. When `accept` fails for want of files all the same, the doorman acts as at the cap.

**Tests.** `TestSilentClientsMakeRoomWhenFilesRunOut`, `TestConnectionsLeaveFilesForTheStore`.

**Cost.** Under 1,024 files the API holds fewer viewers, and under 4,096 `--https` holds fewer phones' connections.
