package main

import (
	"strings"
	"testing"
	"unicode"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/web/api/schema"
)

func TestMessagesPrintAsText(t *testing.T) {
	const unchanged = "👨\u200d👩\u200d👧 ❤\ufe0f 🏴\U000e0067\U000e007f می\u200cروم 助けて"
	call := floodlight.ID{0xab}.String()
	for body, want := range map[string]string{
		unchanged:                    unchanged,
		"\x1b]0;x\a\r\n\u009b2J\x7f": `\x1b]0;x\a\r\n\u009b2J\x7f`,
		"a\u202eb\u2066c\u2028":      `a\u202eb\u2066c\u2028`,
		"\xff\x00":                   "(2 bytes) /wA=",
		"roof\x1e" + `{"floodlight":1,"people":2,"at":[38.3,-76.4],"name":"A\u001b"}`: `roof [people: 2; at: 38.30000, -76.40000; unverified name: A\x1b]`,
		"roof\x1e" + `{"floodlight":1,"at":[38.3,-76.4],"within_m":3000}`:             `roof [at: 38.30000, -76.40000, within 3000 m]`,
		"\x1e" + `{"floodlight":1,"act":"update","moved":true,"call":"` + call + `"}`: "[update: ab000000; moved]",
		"\x1e" + `{"floodlight":1,"act":"on_my_way","call":"` + call + `"}`:           "[on my way: ab000000]",
	} {
		var out strings.Builder
		check(t, printMessage(&out, floodlight.Message{Body: []byte(body)}))
		if !strings.HasSuffix(out.String(), "  "+want+"\n") {
			t.Errorf("%q prints as %q, want %q", body, &out, want)
		}
	}
}

func FuzzOutputIsInert(f *testing.F) {
	f.Add([]byte("\x1b[2J\u009b\u202e\x7f\n\\u0041🆘"))
	f.Add([]byte("\xff\x1b"))
	f.Fuzz(func(t *testing.T, body []byte) {
		m := floodlight.Message{Body: body}
		var text, doc strings.Builder
		check(t, printMessage(&text, m))
		check(t, printJSON(&doc, schema.FromMessage(m)))
		for _, line := range []string{text.String(), doc.String()} {
			if strings.ContainsFunc(strings.TrimSuffix(line, "\n"), func(r rune) bool { return unicode.In(r, unicode.Cc, unicode.Bidi_Control) }) {
				t.Errorf("%q prints as %q", body, line)
			}
		}
		if got := bodies(t, doc.String()); got[0] != string(body) {
			t.Errorf("%q comes back from JSON as %q", body, got)
		}
	})
}
