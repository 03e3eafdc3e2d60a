# A retry after a change of key was a second call

**Found by** a model tester. A moved folder heard its spare and took a new key. A retry under the same idempotency key got another id, and her cancel left the first call open.

**Cause.** The id depends on the key, and only the new one was tried.

**Fix.** A keyed send first looks for its id under the former key. It counts only if this folder saved it: two tablets from one image may well use the same key and words for two calls.

**Test.** `TestFormerKeySignsOnlyForWhoeverSentUnderItHere`.

**Cost.** One more signature for each keyed send, in a folder that has a former key.
