# A hand-written close stood over a caller's note

**Found by** a model tester, beside a real `8177236a`, which kept the call open. It came with [the fix for notes](close-over-callers-note.md).

**Cause.** A script names the first of a call's `updates`, and her note was not listed there. So that scripts could still close calls, they were excused from naming it.

**Fix.** The excuse is gone. While a note is her latest plea, the API lists it first in `updates`, as well as in `replies`.

**Tests.** `TestAHandWrittenCloseMustNameHerNote`, which replaces one that asserted the bug, and `TestAScriptFindsANoteThatItsCloseMustNameAmongTheUpdates`.

**Cost.** A program that prints both lists shows that note twice. Exports and the report show it once.
