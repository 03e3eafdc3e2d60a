package index

import (
	"bytes"
	"cmp"
	"regexp"
	"strconv"
	"strings"
	"unicode"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
)

// plainWords leaves out apostrophes, as people often do.
func plainWords(text string) string { return strings.ReplaceAll(plainly(text), "'", "") }

// These are in no text. They part a caller's open words from her sealed ones, and those from others'.
const sealedMark, answersMark = 0xfe, 0xff

func sealedWords(c *call.Call) []string {
	if c.AsSent() == c {
		return nil
	}
	return c.Words
}

// encodeWords is what a call is found by.
func encodeWords(from sender, texts, sealed []string, answers ...string) []byte {
	words := le.AppendUint64(make([]byte, 0, 512), uint64(from))
	for _, text := range texts {
		words = append(append(words, ' '), plainWords(strings.ReplaceAll(text, call.SealedWords, ""))...)
	}
	for _, text := range sealed {
		words = append(append(words, sealedMark), plainWords(text)...)
	}
	for _, text := range answers {
		words = append(append(words, answersMark), plainWords(text)...)
	}
	return bytes.Clone(words)
}

// search is terms that a call must all have.
type search []term

// term is a part of a word, a whole number, or the start of a fingerprint.
type term struct {
	text         []byte
	sender, mask uint64     // the bits of a fingerprint that it gives, if it may be one
	inAnswers    bool       // it may be in what desks and helpers wrote
	inSealed     bool       // or in what she has sealed
	code         *call.Code // in the first, if they make one together
	number       []byte     // the digits of the telephone number that it is a part of
}

// A fingerprint's first group counts only if it has a letter, or a house's number would find strangers.
var fingerprintStart = regexp.MustCompile(`^[0-9a-f]{4}(-[0-9a-f]{4}){0,2}(-[0-9a-f]{0,4})?$`)

// numberSigns may stand among the digits of a telephone number, of which the last ten leave out its country.
const numberSigns, mostDigits = " -.()", 10

var telephoneNumber = regexp.MustCompile(`[0-9](?:[-. ()]{0,2}[0-9]){6,}`)

// isPunctuation also takes the signs of a keyboard. An emoji is a word.
func isPunctuation(r rune) bool {
	return unicode.IsPunct(r) || r <= unicode.MaxASCII && unicode.IsSymbol(r)
}

func parseSearch(text string) (terms search) {
	plain := plainWords(text)
	number := telephoneNumber.FindString(plain)
	digits := bytes.Join(bytes.FieldsFunc([]byte(number), func(r rune) bool { return strings.ContainsRune(numberSigns, r) }), nil)
	for word := range strings.FieldsFuncSeq(plain, func(r rune) bool { return unicode.IsSpace(r) || strings.ContainsRune(",;、،", r) }) {
		t := term{text: []byte(strings.TrimFunc(word, isPunctuation))}
		if len(t.text) == 0 {
			continue
		}
		if strings.Contains(number, string(t.text)) {
			t.number = digits[max(len(digits)-mostDigits, 0):]
		}
		word = strings.TrimFunc(word, func(r rune) bool { return r != '-' && isPunctuation(r) })
		if fingerprintStart.MatchString(word) && strings.Trim(word, "0123456789") != "" {
			digits := strings.ReplaceAll(word, "-", "")
			given, _ := strconv.ParseUint(digits, 16, 64)
			spare := 64 - 4*len(digits)
			t.sender, t.mask = given<<spare, ^uint64(0)<<spare
		}
		terms = append(terms, t)
	}
	if plain = strings.TrimSpace(plain); len(terms) == 0 && strings.TrimSpace(text) != "" { // "???" must not find every call
		return search{{text: []byte(cmp.Or(plain, text))}}
	}
	if code, ok := call.ParseCode(plain); ok {
		terms[0].code = &code
	}
	return terms
}

// parseSearch finds what is sealed too, unless the reader is a guest.
func (v *View) parseSearch(text string) search {
	s := parseSearch(text)
	for i := range s {
		s[i].inSealed = v.guest == nil
	}
	return s
}

// withAnswers is for the desk's list. Other searches pick calls to follow or to close, which no stranger's words may decide.
func (s search) withAnswers() search {
	for i := range s {
		s[i].inAnswers = true
	}
	return s
}

func (s search) names(id floodlight.ID) bool {
	if len(s) == 0 || s[0].code == nil {
		return false
	}
	least, most := s[0].code.Tags()
	return least <= id.Tag() && id.Tag() <= most
}

func (s search) finds(words []byte) bool {
	for _, t := range s {
		text := words[8:]
		if !t.inAnswers {
			text, _, _ = bytes.Cut(text, []byte{answersMark})
		}
		if !t.inSealed {
			text, _, _ = bytes.Cut(text, []byte{sealedMark})
		}
		if !t.in(text) && !t.numberIn(text) && (t.mask == 0 || le.Uint64(words)&t.mask != t.sender) {
			return false
		}
	}
	return true
}

// numberIn finds the end of a telephone number, however either is punctuated.
func (t term) numberIn(text []byte) bool {
	for end := len(text); end > 0 && t.number != nil; {
		last := bytes.LastIndexByte(text[:end], t.number[len(t.number)-1])
		if last < 0 {
			break
		}
		left := t.number
		for i := last; i >= 0 && len(left) > 0; i-- {
			if text[i] == left[len(left)-1] {
				left = left[:len(left)-1]
			} else if strings.IndexByte(numberSigns, text[i]) < 0 {
				break
			}
		}
		if len(left) == 0 && !digitAt(text, last+1) {
			return true
		}
		end = last
	}
	return false
}

func digitAt(text []byte, i int) bool {
	return i >= 0 && i < len(text) && '0' <= text[i] && text[i] <= '9'
}

// in does not find 92 in 192 or in 920.
func (t term) in(text []byte) bool {
	digit := func(i int) bool { return digitAt(text, i) }
	for from := 0; ; from++ {
		next := bytes.Index(text[from:], t.text)
		if next < 0 {
			return false
		}
		from += next
		if end := from + len(t.text); (!digit(from) || !digit(from-1)) && (!digit(end-1) || !digit(end)) {
			return true
		}
	}
}
