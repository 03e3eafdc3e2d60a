# Another user emptied the inbox

**Found by** a model auditor. With no token, `nobody` was handed the application's batch.

**Cause.** The [check of the user](local-user-speaks-as-county.md) covered only messages.

**Fix.** It covers the inbox, and its resume.

**Test.** `TestAnotherUserCannotEmptyTheInbox`.

**Cost.** An application that runs as another user than its node needs a token.
