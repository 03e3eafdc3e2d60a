package capxml

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"
)

// clues is what a record holds to know its alert's areas under other names. Each is a letter for its kind, and digests.
type clues = set

const (
	spellingClue = "s" // a name in its plain spelling, and as it was written
	wordClue     = "w" // the start of a word in a name
	commonClue   = "a" // such a start that all the names have
	codeClue     = "c"
	outlineClue  = "o"
	generalClue  = "g" // the event and the headline of a general block

	// mostClues bounds each kind.
	mostClues   = 2 * mostAreas
	stemLetters = 4
)

var (
	// plainMarks are the marks that keyboards and editors choose for themselves.
	plainMarks = strings.NewReplacer("’", "'", "‘", "'", "ʼ", "'", "`", "'", "´", "'", "“", `"`, "”", `"`, "‐", "-", "‑", "-", "–", "-", "—", "-")
	apostrophe = regexp.MustCompile(`(\pL)'(\pL)`)
	fullStop   = regexp.MustCompile(`(\pL)\.`)
	accents    = regexp.MustCompile(`[\x{300}-\x{36f}]`)
	word       = regexp.MustCompile(`[\pL\pM]+|[1-9]\d*`)
	// listBreak is a comma that no state's letters follow.
	listBreak = regexp.MustCompile(`, *([^ ,]{3}|\d)`)
)

// plainSpelling keeps all that could tell two places apart, such as accents and the marks in numbers.
func plainSpelling(name string) string {
	name = norm.NFC.String(plainMarks.Replace(strings.ToLower(name)))
	return squeeze(fullStop.ReplaceAllString(apostrophe.ReplaceAllString(name, "$1$2"), "$1 "))
}

func stems(name string) (s set) {
	for _, w := range word.FindAllString(accents.ReplaceAllString(norm.NFKD.String(plainSpelling(name)), ""), -1) {
		s = append(s, digest(fmt.Sprintf("%.*s", stemLetters, w)))
	}
	return s.with(nil)
}

func marked(kind string, all set) (c clues) {
	all = all.with(nil)
	for _, digests := range all[:min(len(all), mostClues)] {
		c = append(c, kind+digests)
	}
	return c
}

// of returns the clues of one kind, without its letter.
func (s set) of(kind string) (found set) {
	for _, clue := range s {
		if digests, ok := strings.CutPrefix(clue, kind); ok {
			found = append(found, digests)
		}
	}
	return found
}

func cluesInNames(names []string) clues {
	var spellings, words, common set
	for _, name := range names {
		if plain := digest(plainSpelling(name)); plain != areaOf(name) {
			spellings = append(spellings, plain+areaOf(name))
		}
		for item := range strings.SplitSeq(listBreak.ReplaceAllString(name, ";$1"), ";") {
			own := stems(item)
			if len(words) == 0 {
				common = own
			}
			words, common = append(words, own...), common.shared(own)
		}
	}
	return slices.Concat(marked(spellingClue, spellings), marked(wordClue, words), marked(commonClue, common)).with(nil)
}

func (all blocks) clues() clues {
	var names []string
	var geocodes, outlines, general set
	for _, in := range all.general() {
		general = append(general, digest(squeeze(in.Event+" "+in.Headline)))
	}
	for _, in := range all {
		names = append(names, in.places()...)
		for _, a := range in.Areas {
			for _, code := range a.Codes {
				geocodes = append(geocodes, digest(fmt.Sprint(code)))
			}
			if outline := (area{Circle: a.Circle, Polygons: a.Polygons}).shape(); outline != "" {
				outlines = append(outlines, outline)
			}
		}
	}
	return cluesInNames(names).with(slices.Concat(marked(codeClue, geocodes), marked(outlineClue, outlines), marked(generalClue, general)))
}

// respell gives each alert its areas also as the others spell them. The one that is being read remembers those spellings.
func respell(read map[string]*record, own *record, remembered clues) {
	plain, used := map[string]string{}, map[string]bool{}
	for _, a := range append(slices.Collect(maps.Values(read)), &record{clues: remembered}) {
		for _, pair := range a.clues.of(spellingClue) {
			if len(pair) == 2*digestLength {
				plain[pair[digestLength:]], used[pair[digestLength:]] = pair[:digestLength], true
			}
		}
		for _, name := range a.areas {
			used[name] = true
		}
	}
	spellings := map[string]set{}
	for name := range used {
		key := cmp.Or(plain[name], name)
		spellings[key] = append(spellings[key], name)
	}
	for _, a := range read {
		var all set
		for _, name := range a.areas {
			all = append(all, spellings[cmp.Or(plain[name], name)]...)
		}
		a.areas = all.with(nil)
	}
	for _, name := range own.areas {
		if plain[name] != "" {
			own.clues = append(own.clues, spellingClue+plain[name]+name)
		}
	}
	own.clues = own.clues.with(nil)
}

// singlesOut reports whether an end that names no known area seems to be for some of those before it, and not for all of one alert's.
func (h history) singlesOut(end, x *record) bool {
	var known clues
	common := x.clues.of(commonClue)
	for topic := range h.before(end.topic) {
		if a := h.read[topic]; a != nil && !a.lifts && len(a.clues) > 0 {
			known, common = append(known, a.clues...), common.shared(a.clues.of(commonClue))
		}
	}
	everywhere := marked(wordClue, common)
	named, own := slices.DeleteFunc(slices.Clone(end.clues), everywhere.has), slices.DeleteFunc(slices.Clone(x.clues), everywhere.has)
	return slices.ContainsFunc([]string{wordClue, codeClue, outlineClue}, func(kind string) bool {
		return named.of(kind).count(known.of(kind)) > 0 && !named.of(kind).covers([]set{own.of(kind)})
	})
}
