# Signatures of alerts and APKs are not checked

**Status.** Open: abuse

**For users.** Nothing checks a CAP alert's signature, or the APK that one phone gives another. Take both only from a source that you trust.

**Tests.** `TestKnownBugAnAlertWithAFalseSignatureIsRead`; no test of the APK.

**Notes.** [Neither has anything to be checked against](../unchecked-signatures.md).
