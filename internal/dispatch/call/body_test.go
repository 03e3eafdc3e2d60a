package call

import (
	"bytes"
	"fmt"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"floodlight.example/floodlight"
)

const someID = "000102030405060708090a0b0c0d0e0f"

func TestParseReadsTrailers(t *testing.T) {
	id, _ := floodlight.ParseID(someID)
	for raw, want := range map[string]Body{
		"屋根の上 🆘\x1e" + `{"floodlight":1,"people":2,"at":[38.5,-76.25],"name":"Ann"}`:             {Text: "屋根の上 🆘", People: 2, At: &Position{38.5, -76.25}, Name: "Ann"},
		"\x1e" + `{"floodlight":1,"act":"cancel","call":"` + someID + `"}`:                       {Act: Cancel, Call: id},
		"a\x1eb\x1e" + `{"floodlight":1,"later":true}`:                                           {Text: "a\x1eb"},
		"a\x1e" + `{"floodlight":1,"device":7,"seq":"x"}`:                                        {Text: "a"},
		"a\x1e" + `{"floodlight":1,"act":"notice","topic":"t","seq":3,"until":9}`:                {Text: "a", Act: Announce, Topic: "t", Seq: 3, UntilS: 9},
		"a\x1e" + `{"floodlight":1,"at":[1,2],"At":"14:05","AT":[3,4],"Name":{},"Act":"cancel"}`: {Text: "a", At: &Position{1, 2}},
		"M\xfcller": {Text: "M\uFFFDller", Binary: true},
	} {
		if got := Parse([]byte(raw)); !reflect.DeepEqual(got, want) {
			t.Errorf("Parse(%q) = %+v, want %+v", raw, got, want)
		}
	}
}

func TestAProgramsOwnUseOfALaterKeySpoilsNoBody(t *testing.T) {
	firstKeys := []string{"floodlight", "name", "people", "at", "act", "call", "seq", "seen", "topic", "until", "part", "parts"}
	for _, part := range []reflect.Type{reflect.TypeFor[trailer](), reflect.TypeFor[actTrailer]()} {
		for _, field := range reflect.VisibleFields(part) {
			key, _, _ := strings.Cut(field.Tag.Get("json"), ",")
			for _, value := range []string{`"high"`, "7", "-1.5", "true", "null", "[1]", `{"a":1}`} {
				for _, rest := range []string{`"act":"cancel","call":"` + someID + `"`, `"act":"update","call":"` + someID + `"`, `"act":"notice","topic":"t"`} {
					raw := fmt.Sprintf("a\x1e{\"floodlight\":1,%s,%q:%s}", rest, key, value)
					if got := Parse([]byte(raw)); !slices.Contains(firstKeys, key) && (got.Act == "" || got.Priority != Normal) {
						t.Errorf("Parse(%q) = %+v", raw, got)
					}
				}
			}
		}
	}
}

func TestParseKeepsAnythingElseAsText(t *testing.T) {
	for _, raw := range []string{
		"help",
		`{"floodlight":1,"act":"cancel","call":"` + someID + `"}`,
		"\x1e", "\x1enull", "\x1e{}",
		"\x1e" + `{"floodlight":2}`,
		"\x1e" + `{"floodlight":1} and more`,
		"\x1e" + `{"floodlight":1,"act":"cancel"}`,
		"\x1e" + `{"floodlight":1,"act":"dance","call":"` + someID + `"}`,
		"\x1e" + `{"floodlight":1,"act":"notice"}`,
		"\x1e" + `{"floodlight":1,"act":"notice","topic":"t","part":3,"parts":2}`,
		"\x1e" + `{"floodlight":1,"act":"notice","topic":"t","parts":-1}`,
		"\x1e" + `{"floodlight":1,"act":"close","seen":"x","call":"` + someID + `"}`,
		"\x1e" + `{"floodlight":1,"at":[91,0]}`,
		"\x1e" + `{"floodlight":1,"at":[1]}`,
		"\x1e" + `{"floodlight":1,"at":[null,null]}`,
		"\x1e" + `{"floodlight":1,"people":-1}`,
		"\x1e" + `{"floodlight":1,"people":10000}`,
		"\x1e" + `{"floodlight":1,"name":"` + strings.Repeat("x", MaxNameRunes+1) + `"}`,
	} {
		if got := Parse([]byte(raw)); got != (Body{Text: raw}) {
			t.Errorf("Parse(%q) = %+v, want all text", raw, got)
		}
	}
}

func TestToward(t *testing.T) {
	for _, c := range []struct {
		from, to        Position
		metres, degrees float64
	}{
		{Position{0, 0}, Position{1, 0}, 111_195, 0},
		{Position{0, 179.5}, Position{0, -179.5}, 111_195, 90},
		{Position{60, 10}, Position{60, 9.99}, 556, 270},
		{Position{51.5074, -0.1278}, Position{48.8566, 2.3522}, 343_556, 148.1},
	} {
		if metres, degrees := c.from.Toward(c.to); math.Abs(metres-c.metres) > 1 || math.Abs(degrees-c.degrees) > 0.1 {
			t.Errorf("%v to %v is %.0f m at %.1f°, want %.0f m at %.1f°", c.from, c.to, metres, degrees, c.metres, c.degrees)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte("roof\x1e" + `{"floodlight":1,"people":2,"at":[38.5,-76.25],"name":"Ann"}`))
	f.Add([]byte("\x1e" + `{"floodlight":1,"act":"resolved","call":"` + someID + `"}`))
	f.Add([]byte("\xff\x1e{"))
	f.Fuzz(func(t *testing.T, raw []byte) {
		body := Parse(raw)
		if !utf8.ValidString(body.Text+body.Name) || utf8.RuneCountInString(body.Name) > MaxNameRunes ||
			body.People < 0 || body.People > MaxPeople || body.At != nil && !body.At.Valid() {
			t.Fatalf("past a limit: %+v", body)
		}
		if !body.Binary && !bytes.HasPrefix(raw, []byte(body.Text)) {
			t.Fatalf("the text was changed to %q", body.Text)
		}
		if again := Parse(body.Encode()); !body.Binary && body.Call != (floodlight.ID{}) && !reflect.DeepEqual(again, body) {
			t.Fatalf("%+v was encoded as %+v", body, again)
		}
		if !bytes.Contains(raw, []byte{TrailerMark}) && body != (Body{Text: body.Text, Binary: body.Binary}) {
			t.Fatalf("plain text was read as %+v", body)
		}
	})
}
