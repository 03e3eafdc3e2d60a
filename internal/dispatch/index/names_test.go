package index

import (
	"strings"
	"testing"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
)

func TestARelativeFindsANameAsSheWouldTypeIt(t *testing.T) {
	for given, sought := range map[string][2]string{ // what finds it, and what does not
		"María Núñez":      {"nun|Nunez, Maria|Maria Nunez Garcia|Mrs Maria Nunez", "Maria Garcia|Mariana Nunez|aria"},
		"María José Núñez": {"maria nunez|mariajose", "Maria Elena Nunez"},
		"Mary Johnson":     {"johnson|m johnson|Johnson, Mary", "John Johnson|Johnson Johnson|Mary Mar"},
		"John Johnson":     {"John Johnson|Johnson John|jo john|j j", "j j j"},
		"Johnson Jones":    {"jo john", "john johns"},
		"Lee Lee":          {"lee|Mrs Lee Lee", "Ann Lee"},
		"Maria":            {"mar", "Maria Nunez"},
		"Seán O’Brien":     {"obrien|o brien|O'Brien|brien", "obriens"},
		"Ana De La Cruz":   {"Ana Delacruz|cruz", "Ana Cruzado"},
		"Ana Delacruz":     {"de la cruz, ana", "Ana de la Rosa"},
		"Nguyễn Văn Đức":   {"duc nguyen", "duc tran"},
		"Søren Łukasz":     {"soren lukasz", "oren"},
		"Kaʻena Makani":    {"Kaena|Ka'ena|ka`ena|Ka’ena", "Kaina"},
		"مُحَمَّد أحمد":    {"محمد|احمد|محـمد", "محمود"},
		"علی کریمی":        {"علي|كريمي", "عمر"},
		"שָׂרָה לוי":       {"שרה", "שירה"},
		"ΝΙΚΟΣ ΠΑΠΠΑΣ":     {"Νικος|νίκος παππάς", "Νικη"},
		"Jörg STRAẞE":      {"strasse|Straße", "strase"},
		"कुमार":            {"कुमार", "कमार"},
		"Ann 757-555-0142": {"+1 757 555 0142|17575550142|5550142|Ann +1 (757) 5550142", "+1 757 555 0143|804 555 0142|Bob +1 757 555 0142"},
		"Ann +17575550142": {"757-555-0142|555-0142 ann", "0142|757 555 014"},
		"Ann Lee 555-0142": {"757 555 0142|Mrs Ann Lee 7575550142", "757 555 0143"},
		"7575550142":       {"Ann +1 757 555 0142", "Ann"},
		"李明":               {"李|李明", "李华"},
	} {
		for i, names := range sought {
			for name := range strings.SplitSeq(names, "|") {
				if fits := namesFit(plainName(name), plainName(given)); fits != (i == 0) {
					t.Errorf("%q finds %q: %v", name, given, fits)
				}
			}
		}
	}
}

func TestManyLikeWordsDoNotHoldUpASearchForAName(t *testing.T) {
	if namesFit(plainName(strings.Repeat("a ", 19)+"b"), plainName(strings.Repeat("ax ", 40))) {
		t.Error("it fits")
	}
}

func TestATelephoneNumberFindsACallInAnyOfItsForms(t *testing.T) {
	forms := []string{"7575550142", "757-555-0142", "(757) 555-0142", "757.555.0142", "+1 757 555 0142", "1-757-555-0142"}
	for _, written := range forms {
		words := encodeWords(0, []string{"Ann, on the roof. Ring " + written + " 3 of us"}, nil)
		for _, sought := range append(forms, "555-0142", "roof 757 555 0142") {
			if !parseSearch(sought).finds(words) {
				t.Errorf("%q misses %q", sought, written)
			}
		}
		for _, sought := range []string{"757-555-0143", "757555014", "758 555 0142", "attic 7575550142"} {
			if parseSearch(sought).finds(words) {
				t.Errorf("%q finds %q", sought, written)
			}
		}
	}
}

func TestACallWithOneOfHerTwoSurnamesWarnsARelative(t *testing.T) {
	for _, c := range []struct {
		safe, calls string
		warns       bool
	}{
		{"Francisco Pérez Ruiz", "Francisco Perez", true},
		{"Francisco Pérez", "Francisco Pérez Ruiz", true},
		{"Robert Smith Jr.", "Robert Smith", true},
		{"Francisco Pérez Ruiz", "Francisco Pérez Soto", false},
		{"Francisco Pérez Ruiz", "Francisco", false},
		{"Francisco", "Francisco Pérez", false},
	} {
		for _, cut := range []bool{false, true} {
			r, checkIn := newRig(t), send(2, 1, call.Body{Safe: true, Name: c.safe, Text: call.SafeText})
			if checkIn.Kind = floodlight.KindStatus; cut {
				r = crampedRig(t)
			}
			r.Add(checkIn, send(3, 2, call.Body{Name: c.calls, Text: "On the roof"}))
			for i := 0; cut && i < 1000; i++ {
				r.Add(stranger(10+i, "help"))
			}
			if found, _ := r.view().CheckIns(c.safe, 9); len(found) != 1 || found[0].CalledSince != c.warns {
				t.Errorf("%+v, cut %v: it finds %d, and the warning is wrong", c, cut, len(found))
			}
		}
	}
}
