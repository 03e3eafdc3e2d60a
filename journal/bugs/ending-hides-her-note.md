# An exercise's ending closed a call over a note that its preview left out

**Found by** a model tester, with `ending_hides_her_note`. A program sent "THIS IS REAL" as a note. `8177236a` does it too.

**Cause and fix.** A preview has no replies, and a note is one. A note that is a plea, and her last word, now comes first in the preview's `updates`, which the command and the page show.

**Test.** `TestAPreviewShowsANoteThatIsHerLastWord`.

**Left.** [A note that is no plea](close-over-callers-note.md), as from an earlier release's node, is still left out.
