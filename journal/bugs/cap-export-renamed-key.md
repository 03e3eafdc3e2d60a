# After a trusted key was renamed, a reopened call had the identifier of its Cancel

**Found by** a model tester. A spare's reopening did not count while its key had another name than the desk's. Once that was corrected, the Update had the Cancel's identifier, and a CAP reader dropped it.

**Cause.** [A version's name](cap-export-same-name.md) said whether the call was open only if some of those keys were not trusted.

**Fix.** It also does if one office has closed the call and another has reopened it.

**Test.** `TestACallThatReopensWhenAKeyIsRenamedGetsANewName`. **Cost.** Such a call is exported once more after the upgrade, under the new name.
