# An exercise's ending closed a call over a note that its preview left out

**Found by** a model tester, with `ending_hides_her_note`. A program sent "THIS IS REAL" as a note. `8177236a` does it too.

**Cause and fix.** A preview has no replies, and a note is one. A note that is her last word now comes first in the preview's `updates`, which the command and the page show.

**Test.** `TestAPreviewShowsANoteThatIsHerLastWord`, and `TestAPreviewShowsAHandWrittenNote` for one from a script or an earlier release, which the first fix left out.
