# An alert in UTF-8 that declared UTF-16 was refused as "no XML"

**Found by** a model tester, as a lead.

**Cause.** The rest of the file was decoded as its declaration said.

**Fix.** A declaration that could be read byte by byte is not in UTF-16, so that label is ignored.

**Test.** `TestAnAlertInUTF8MayDeclareUTF16`.
