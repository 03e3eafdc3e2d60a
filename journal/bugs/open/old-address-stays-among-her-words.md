# An old address stays among her words

**Status.** Open: pages

**For users.** An address that a caller has left for a new pin stays among her words, in the desk's row and in a call that continues hers. Go by the position.

**Tests.** `TestKnownBugAnAddressThatSheHasLeftStaysAmongHerWords`, for the row.

**Notes.** An address that she has left for a new pin stays unmarked among her words: in the desk's row, and in a call that continues hers. A message's text ends with its place. Only the card takes that off, and says "Was at". The row lacks the first place, and `wordsOf` in `call/repeat.go` repeats it as words.
