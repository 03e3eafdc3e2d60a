# Blank presses erased her move

**Found by** a model tester. She wrote "We moved to the church loft" and then held SOS 20 times. Page, feed and export showed only her old address, with no sign of a loss.

**Cause.** The fold kept a caller's latest 20 updates, with words or without.

**Fix.** It also keeps the latest update with each of her latest 20 different texts. Keeping any 20 that have text would not do, since each press repeats a field
such as "People: 10-12". What is dropped still does not depend on the order of arrival.

**Test.** `TestRepeatedPressesBuryNoWords`, in `internal/calls`. **Cost.** Up to 20 more updates in memory for one call.
