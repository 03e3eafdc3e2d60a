package index

import (
	"strings"
	"testing"
)

func TestARelativeFindsANameAsSheWouldTypeIt(t *testing.T) {
	for given, sought := range map[string][2]string{ // what finds it, and what does not
		"María Núñez":      {"nun|Nunez, Maria|Maria Nunez Garcia|Mrs Maria Nunez", "Maria Garcia|Mariana Nunez|aria"},
		"María José Núñez": {"maria nunez|mariajose", "Maria Elena Nunez"},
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
