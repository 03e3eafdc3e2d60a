# `close` quoted only older, reassuring words

**Found by** a model tester (`close_quotes_older_words`). Her last word was the button for a life in danger.

**Cause.** The quote [passes over updates with no text](close-misquotes-last-word.md).

**Fix.** `close` and `dispatch` add what she has said since without words.

**Test.** `TestTheDeskIsToldWhatACallerHasSaidWithoutWords`. **Cost.** None.
