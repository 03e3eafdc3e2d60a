# Old own messages could stop a full folder from forgetting, and so from catching up

**Found by** the store's model, in seed 77002553 at `c8c94a2e`.

**Cause.** A forgotten span grows to cover an eighth of the keys of its kind. Own messages keep their keys, so once they were that eighth it grew no more. The store then tried again without either span, but never without both. The keys took nearly five times their share.

**Fix.** It also tries without both.

**Test.** `TestOldOwnMessagesOfBothKindsDoNotStopForgetting`.
