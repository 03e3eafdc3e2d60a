package index

import (
	"bytes"
	"slices"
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
// So it is with a telephone number in it, which may lack the code of its country or its area.
func namesFit(sought, given []byte) bool {
	if wordsFit(sought, given) {
		return true
	}
	if !hasDigit(sought) || !hasDigit(given) {
		return false
	}
	sought, numbers := takeNumbers(sought)
	given, givenNumbers := takeNumbers(given)
	return slices.ContainsFunc(numbers, func(a []byte) bool {
		return slices.ContainsFunc(givenNumbers, func(b []byte) bool { return bytes.HasSuffix(a, b) || bytes.HasSuffix(b, a) })
	}) && (len(given) == 0 || wordsFit(sought, given))
}

func hasDigit(name []byte) bool {
	return slices.ContainsFunc(name, func(b byte) bool { return '0' <= b && b <= '9' })
}

// takeNumbers parts a plain name into its telephone numbers, each without its country, and its other words.
func takeNumbers(name []byte) (words []byte, numbers [][]byte) {
	for _, number := range telephoneNumber.FindAll(name, -1) {
		digits := bytes.ReplaceAll(number, []byte{' '}, nil)
		numbers = append(numbers, digits[max(len(digits)-mostDigits, 0):])
	}
	return plainName(string(telephoneNumber.ReplaceAll(name, []byte{' '}))), numbers
}

func wordsFit(sought, given []byte) bool {
	return wordsIn(sought, given, false) || bytes.Count(given, []byte{' '}) > 1 && wordsIn(given, sought, true)
}

// mostPairings bounds the ways in which wordsIn tries to pair two names' words. Only a name of many like words has more.
const mostPairings = 500

// wordsIn reports whether each word begins a word of a name, or is a whole one, and no two share one. Spaces
// may differ, as in "De La Cruz" and "Delacruz".
func wordsIn(words, name []byte, whole bool) bool {
	p := pairing{name: name, whole: whole}
	return p.pairs(words, make([]stretch, 0, 8))
}

// stretch is some words of a name, by their bytes.
type stretch struct{ from, to int }

type pairing struct {
	name  []byte
	whole bool
	tried int
}

// pairs reports whether words can be given parts of the name that are not taken.
func (p *pairing) pairs(words []byte, taken []stretch) bool {
	if len(words) == 0 {
		return true
	}
	for from := 0; from < len(p.name); from += bytes.IndexByte(p.name[from:], ' ') + 1 {
		for i, to := 0, from; i < len(words) && p.tried < mostPairings; i++ {
			if words[i] != ' ' {
				if p.name[to] == ' ' {
					to++
				}
				if to == len(p.name) || p.name[to] != words[i] {
					break
				}
				to++
			} else if (!p.whole || p.name[to] == ' ') && !slices.ContainsFunc(taken, func(s stretch) bool { return s.from < to && from < s.to }) {
				if p.tried++; p.pairs(words[i+1:], append(taken, stretch{from, to})) {
					return true
				}
			}
		}
	}
	return false
}
