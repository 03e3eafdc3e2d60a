# A notice that was saved as rich text went out with its codes

**Found by** a model tester, with `notice send --file`. Some editors save RTF unless told otherwise.

**Cause.** RTF is valid UTF-8.

**Fix.** Every file that people write by hand is refused if it is RTF, with a message that says so.

**Test.** `TestRichTextIsRefusedByName`, which failed without it. **Cost.** None.
