# Nothing checks a CAP alert's signature, or the APK that a phone gives

**Found by** a model auditor. **Still open,** and no fix was tried.

**The alert.** An alert carries its own certificate, so a forger signs with his own, or not at all. A check proves something only against a certificate that the county has given, and the node takes none: that is a new setting. The clerk chooses the file, and the desk signs what is sent. `TestKnownBugAnAlertWithAFalseSignatureIsRead` shows it.

**The APK.** The phone that takes it has only a browser, on plain HTTP. Whoever can change the file can change any page that would check it, and Android shows neither a file's hash nor its signer. So a hash on the giver's screen would have nothing to be compared with. There is no test, since no code of the project runs on that phone.
