package index

import "testing"

func TestSearch(t *testing.T) {
	words := encodeWords(0x1992_3fa9_77be_d410, []string{"192 Oak Street, St. Mary’s: needs insulin", "José, I-95 屋根 \ufdfa"}, nil)
	for text, want := range map[string]bool{
		"192 oak street": true, "92 Oak Street": false, "19 Oak": false, "1992": false, "95": true, "i-95": true, "i-9": false,
		"insulin,": true, "insulin,oak": true, `"insulin."`: true, "¿insul?": true, "???": false, "": true,
		"mary's": true, "MARYʼS": true, "jose": true, "屋根。": true, "\ufdfa": true,
		"1992-3fa9-77be-d410": true, "1992-3F": true, "3fa9": false, "be": false, "1992-3fa8": false,
	} {
		if got := parseSearch(text).finds(words); got != want {
			t.Errorf("that %q finds it is %v", text, got)
		}
	}
	if len(words) > 80 {
		t.Errorf("its words take %d bytes", len(words))
	}
}

func TestASearchOfCallsSpellsNamesAsOneOfPeopleDoes(t *testing.T) {
	words := encodeWords(0, []string{"Đặng, Søren, Kaʻena, O'Brien, مُحَمَّد, שָׂרָה and ΝΙΚΟΣ"}, nil)
	for _, text := range []string{"dang", "Soren", "kaena", "Ka'ena", "obrien", "محمد", "שרה", "Νίκος"} {
		if !parseSearch(text).finds(words) {
			t.Errorf("%q does not find it", text)
		}
	}
	if parseSearch("'").finds(encodeWords(0, []string{"help"}, nil)) {
		t.Error("an apostrophe finds every call")
	}
}

func TestASearchLeavesOutAnyPunctuationAroundItsWords(t *testing.T) {
	words := encodeWords(0x1992_3fa9_77be_d410, []string{"Mill Road, apt 4"}, nil)
	for text, want := range map[string]bool{
		"apt #4": true, "[apt]": true, "*apt*": true, "<mill> - road": true, "「apt」": true, "1992-": true, "apt #14": false, "#": false, "🔥": false,
	} {
		if got := parseSearch(text).finds(words); got != want {
			t.Errorf("that %q finds it is %v", text, got)
		}
	}
}

func TestOnlyTheDesksListIsSearchedByOthersWords(t *testing.T) {
	words := encodeWords(0xff, []string{"On the roof"}, nil, "This is no drill")
	if parseSearch("drill").finds(words) || !parseSearch("roof").finds(words) || !parseSearch("roof drill").withAnswers().finds(words) {
		t.Errorf("%q is found wrongly", words)
	}
}
