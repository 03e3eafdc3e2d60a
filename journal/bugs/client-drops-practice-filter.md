# The Go client gave real calls to a filter for practice

**Found by** a model tester, as a lead.

**Cause.** `Filter` is the index's type, and the API has no parameter for its `Exercise`. The client left it out, so a program that closed what it got would close real calls.

**Fix.** The client refuses that filter. A new parameter would be a feature.

**Test.** `TestAFilterForPracticeGivesNoRealCall`, which failed without it. **Cost.** A program that set this undocumented field now gets an error.
