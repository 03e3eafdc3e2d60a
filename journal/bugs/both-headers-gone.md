# With both headers absent, a start zeroed the newest segment

**Found by** two model testers.

**Cause.** It made a new salt, and took every record for a torn write.

**Fix.** The salt comes from the records, of thinned segments too. A segment with no record of the log is set aside, and the messages of a file that is put back [return](brief-read-error.md).

**Test.** `TestFileThatIsPutBackAfterAStartCounts` guards it, and `TestNoMixtureOfFilesLosesASavedMessage` failed without it.
