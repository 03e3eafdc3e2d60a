package index

import (
	"strings"
	"sync"
	"unicode"

	"golang.org/x/text/cases"
	"golang.org/x/text/runes"
	"golang.org/x/text/transform"
	"golang.org/x/text/unicode/norm"
)

// plainly spells a text as both searches compare it.
func plainly(text string) string {
	fold := folds.Get().(transform.Transformer)
	defer folds.Put(fold)
	text, _, _ = transform.String(fold, text) // none of its steps can fail
	return asTyped.Replace(text)
}

var folds = sync.Pool{New: func() any {
	return transform.Chain(runes.If(runes.Predicate(isPhrase), nil, norm.NFKD), runes.Remove(runes.Predicate(isOptional)), cases.Fold())
}}

// isPhrase is for the ligatures of whole words, which would take up to eleven times their room.
func isPhrase(r rune) bool { return r == 0xfdfa || r == 0xfdfb || 0x3300 <= r && r <= 0x3357 }

// isOptional is for accents, Arabic and Hebrew vowels, and what is invisible. The vowel signs of India and Thailand are not.
func isOptional(r rune) bool {
	return r > unicode.MaxASCII && (unicode.Is(unicode.Cf, r) || unicode.Is(unicode.Mn, r) && unicode.In(r, unicode.Inherited, unicode.Arabic, unicode.Hebrew, unicode.Syriac))
}

// asTyped has the letters that Unicode does not take apart, as another keyboard gives them.
var asTyped = strings.NewReplacer(
	"đ", "d", "ð", "d", "ł", "l", "ø", "o", "ı", "i", "ħ", "h", "æ", "ae", "œ", "oe", "þ", "th", "ŧ", "t", "ɓ", "b", "ɗ", "d", "ƙ", "k", "ɛ", "e", "ɔ", "o",
	"’", "'", "‘", "'", "ʼ", "'", "ʻ", "'", "ʾ", "'", "ʿ", "'", "`", "'", "\u05f3", "'",
	"\u06cc", "\u064a", "\u0649", "\u064a", "\u06a9", "\u0643", "\u0629", "\u0647", "\u0671", "\u0627", "\u0640", "", // yeh, kaf, heh, alef and the tatweel
)
