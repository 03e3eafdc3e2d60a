# After `trust remove`, a reopened call had the identifier of its Cancel

**Found by** a model tester. The office had closed and reopened the call, a spare closed it again, and the spare's key was removed. A CAP reader dropped the Update as a duplicate.
The reverse was so too: a Cancel had its Update's name when the spare's key was added late, or when that of a desk which had reopened the call was removed.

**Cause.** A version's name said only whether any of its closes was trusted.

**Fix.** Where only some who have closed or reopened a call are trusted, its name also says whether that leaves it open or closed. Such a version refers to the other names of the same messages.
Every other name is as it was, so desks of two releases still end each other's versions in plain use.

**Weighed.** The number of trusted closes, which a swap of two keys leaves the same.

**Test.** `TestACallThatReopensWhenAKeyIsDistrustedGetsANewName`.

**Cost.** Twice the references for each version after a call's second close or reopening. A desk of an earlier release does not refer to the new names.

**What has no fix.** A key that is removed and then trusted again brings an earlier name back. The export keeps no state, and has just what it had then.
