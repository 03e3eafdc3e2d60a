# History is late behind a returning boat

**Status.** Open: late

**For users.** On phones' Bluetooth, phones whose only way in is a boat that has been away can get its history late.

**Tests.** `TestKnownBugReturnOnPhoneBluetoothIsLate`.

**Notes.** [After ten minutes away on phones' Bluetooth](../../design/return.md#pockets), phones whose only way in is a boat get history late. One valley in seven has such phones, and four of five of those break reach. Pacing the boat gained them 5 s and cost it 8 s. Link them in a chain, and give the boat fewer links. Two of seeds 501 to 520 broke reach.
