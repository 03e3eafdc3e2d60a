# An earlier release's desk reopened a call with its own note

**Found by** a model tester, with `old_desks_note_reopens.py`. It came with [the rule for plain notes](close-over-callers-note.md).

**How it showed.** A desk of `8177236a` took a call by telephone, and an upgraded desk closed it. The first desk's "They are at the school" opened it again at upgraded nodes.

**Cause and fix.** The desk is that call's caller, so its note passed for her plea. A note that has a trusted key's standing is now the desk's, as it already was when an upgraded desk wrote it. A guest's note at that desk is still a plea. A close still lists such notes, for readers of `3aad1d37`.

**Test.** `TestAnEarlierReleasesDeskReopensNothingWithItsOwnNote`. **Cost.** Someone who calls for help from an earlier release's desk itself must send an update, and not a note, to outlast a close.
