package index

import (
	"bytes"
	"strings"
	"unicode"
)

// plainName has a space after each word. Each ideograph is a word, since such names have no spaces.
func plainName(name string) (plain []byte) {
	var spaced []rune
	for _, r := range plainly(name) {
		switch {
		case unicode.Is(unicode.Ideographic, r):
			spaced = append(spaced, ' ', r, ' ')
		case unicode.In(r, unicode.L, unicode.N, unicode.M):
			spaced = append(spaced, r)
		default:
			spaced = append(spaced, ' ')
		}
	}
	for word := range strings.FieldsSeq(string(spaced)) {
		plain = append(append(plain, word...), ' ')
	}
	return plain
}

// namesFit takes two plain names. A relative may know less of a name than was given, or more.
func namesFit(sought, given []byte) bool {
	return wordsIn(sought, given, false) || bytes.Count(given, []byte{' '}) > 1 && wordsIn(given, sought, true)
}

// wordsIn reports whether each word begins a word of a name, or is a whole one. Spaces
// may differ, as in "De La Cruz" and "Delacruz".
func wordsIn(words, name []byte, whole bool) bool {
	for len(words) > 0 {
		longest := 0
		for rest := name; len(rest) > 0; rest = rest[bytes.IndexByte(rest, ' ')+1:] {
			longest = max(longest, sharedWords(words, rest, whole))
		}
		if longest == 0 {
			return false
		}
		words = words[longest:]
	}
	return true
}

// sharedWords is the length of the first words whose letters begin a name.
func sharedWords(words, name []byte, whole bool) (length int) {
	for i, b := range words {
		if b == ' ' {
			if !whole || name[0] == ' ' {
				length = i + 1
			}
			continue
		}
		if name = bytes.TrimPrefix(name, []byte{' '}); len(name) == 0 || name[0] != b {
			break
		}
		name = name[1:]
	}
	return length
}
