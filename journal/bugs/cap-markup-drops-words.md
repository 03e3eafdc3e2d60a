# `notice cap` dropped the words inside tags

**Found by** a model tester (`cap_markup_drops_words`). "Do `<b>not</b>` return" reached phones as "Do return".

**Cause.** The XML decoder skips the elements within a field of text.

**Fix.** Those tags are left out before it sees them. Any but an inline one ends a line. To refuse such a file, which breaks CAP's schema, would keep back orders that have only a `<br/>`.

**Test.** `TestWordsWithinTagsAreKept`.
