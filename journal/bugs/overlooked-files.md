# Files that a start missed stayed hidden until the next

**Found by** the model that fixed [briefly missing files](unsized-files-hide-saved-sos.md), by reading.

**Cause.** Only a start listed the folder.

**Fix.** `overlooked.go`. The store lists it again after 2 s, and then at doubling times of up to 64 s. A file that it had not measured gets its old place if that is still free, and whatever history lacks of it is added again. Such a file is deleted only by the next start.

**Tests.** `TestFilesThatAStartOverlookedComeBackWithoutAnother`, `TestFullFoldersCallsAndOrdersThatAStartOverlookedComeBack`, `TestPacksThatAStartOverlookedComeBackWithoutAnother`, and the model's step "files overlooked by a start".

**What failed.** At first only the messages that the ledger lacked came back. A full folder takes a missing order or file of SOS for given up, and still has their keys.

**Cost.** One listing a minute. Files of keys are made again and not waited for, and an order whose key is forgotten meanwhile stays away. The application may have to resume its inbox twice.

## An order still stayed lost

The model met that in 2 lives of about 17,000. A start that has only sealed an earlier one's log leaves the head once none of its files is found, so they come back as foreign. Such an order is now written again under the present start's name (`TestOverlookedOrderOfAnIdleStartComesBack`). Its copies of SOS still count as given up.
