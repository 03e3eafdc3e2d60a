# A busy town refuses status

**Status.** Open: late

**For users.** On shared Wi-Fi, a busy town refuses status that it may have had room for, and a sudden overload of air that has never been full can miss the 30 s. Simulate your own valley, and send refused status again.

**Tests.** None.

**Notes.** A sudden overload of shared air that has never been full can break reach, and a town at a steady 75 a second refuses up to an eighth of its status. 800 a second on 12 channels broke promises when it lasted 60 s, before [one admission](../../design/one-admission.md). For 30 s it broke none, before or after.
