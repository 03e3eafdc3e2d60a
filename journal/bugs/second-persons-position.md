# A position did not follow a second person's call

**Found by** a model tester, with `second_persons_position_never_follows`. The page had said that it would be sent.

**Cause.** Only the phone's own calls were owed it. **Fix.** So is a call of "Someone else here", and an alert says if it cannot be sent.

**Test.** `TestAPositionFollowsASecondPersonsCall`. **Cost.** None.

That fix caused `late-position-for-second-person.md`.
