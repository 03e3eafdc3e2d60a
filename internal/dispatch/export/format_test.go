package export

import (
	"encoding/csv"
	"io"
	"maps"
	"slices"
	"strings"
	"testing"

	json "github.com/go-json-experiment/json/v1"

	"pgregory.net/rapid"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/web/api/schema"
)

func written(t rapid.TB, format func(io.Writer) *Writer, messages ...floodlight.Message) string {
	var out strings.Builder
	writeAll(t, format(&out), entriesOf(messages), trust)
	return out.String()
}

func TestGeoJSONKeepsTextAndSteersNoTerminal(t *testing.T) {
	const text = "=屋根 🆘 \x1b[2J \u009b \u202e <b>"
	placed := sos(1, 20, text+"\x1e"+`{"floodlight":1,"at":[38.5,-76.25],"people":3}`)
	status := sos(3, 0, "all well")
	status.Kind = floodlight.KindStatus
	out := written(t, GeoJSON, sos(2, 10, "\xff"), placed, say(county, 30, call.OnMyWay, placed), status)
	if strings.ContainsAny(out, "\x1b\u009b\u202e") {
		t.Errorf("a raw control character in %q", out)
	}
	var got struct {
		Features []struct {
			Geometry   *struct{ Coordinates []float64 }
			Properties schema.Call
		}
	}
	if err := json.Unmarshal([]byte(out), &got); err != nil || len(got.Features) != 2 {
		t.Fatalf("%v in %s", err, out)
	}
	first := got.Features[0]
	if p := first.Properties; p.Text != text || p.People != 3 || p.Coming != 1 || p.Replies[0].Act != call.OnMyWay ||
		!slices.Equal(first.Geometry.Coordinates, []float64{-76.25, 38.5}) || got.Features[1].Geometry != nil {
		t.Errorf("wrong features in %s", out)
	}
}

func TestCSVRunsNoFormula(t *testing.T) {
	for text, want := range map[string]string{
		"=1+1":             "'=1+1",
		"  @SUM(A1)":       "'  @SUM(A1)",
		"\t+1":             "\t'+1",
		"\r-1":             `\u000d-1`,
		"a;=1\r\n\"=2":     "a;'=1\n'\"=2",
		"\x1b]0;x\a":       `\u001b]0;x\u0007`,
		"2 + 2, \"سقف\" 🆘": "2 + 2, \"سقف\" 🆘",
	} {
		out := written(t, CSV, sos(1, 0, text+"\x1e"+`{"floodlight":1,"at":[-1.5,2],"name":"=me"}`))
		rows, err := csv.NewReader(strings.NewReader(out)).ReadAll()
		if err != nil || len(rows) != 2 {
			t.Fatalf("%v in %q", err, out)
		}
		column := func(name string) string { return rows[1][slices.Index(rows[0], name)] }
		if column("text") != want || column("name_unverified") != "'=me" || column("lat") != "-1.5" {
			t.Errorf("%q became %q, want the text %q", text, rows[1], want)
		}
	}
}

func TestGeoJSONHasHerLatestWordsFlatAndTheSameKeysInEveryFeature(t *testing.T) {
	full := sos(1, 20, "SOS\x1e"+`{"floodlight":1,"at":[38.5,-76.25],"within_m":9,"people":3,"name":"Ann","for_other":true}`)
	news := sos(1, 30, string(call.Body{Text: "in the attic", Act: call.Update, Call: full.ID, Moved: true}.Encode()))
	var got struct {
		Features []struct{ Properties map[string]any }
	}
	out := written(t, GeoJSON, sos(2, 10, "bare"), full, news, say(1, 40, call.Update, full), say(2, 50, call.OnMyWay, full))
	check(t, json.Unmarshal([]byte(out), &got))
	first, bare := got.Features[0].Properties, got.Features[1].Properties
	if first["latest"] != "in the attic" || bare["latest"] != "bare" || bare["people"] != nil || bare["partial"] != false {
		t.Errorf("the features are %s", out)
	}
	if a, b := slices.Sorted(maps.Keys(first)), slices.Sorted(maps.Keys(bare)); !slices.Equal(a, b) {
		t.Errorf("one feature has %q, and the other %q", a, b)
	}
}

func TestExportsGiveWordsAsTheyWereWritten(t *testing.T) {
	const words = "He said \"go\" to C:\\barn\u00a05, می\u200cخواهم 👨\u200d👩\u200d👧"
	help := sos(1, 10, words)
	messages := []floodlight.Message{
		help, sos(1, 20, string(call.Body{Text: words, Act: call.Update, Call: help.ID}.Encode())),
		sos(2, 30, string(call.Body{Text: words + "\nclose by the county", Act: call.OnMyWay, Call: help.ID}.Encode())),
	}
	rows, err := csv.NewReader(strings.NewReader(written(t, CSV, messages...))).ReadAll()
	check(t, err)
	for _, column := range []string{"text", "updates", "replies", "latest"} {
		if got := rows[1][slices.Index(rows[0], column)]; !strings.Contains(got, words) || strings.Contains(got, "\nclose") {
			t.Errorf("%s is %q", column, got)
		}
	}
	if got := exportCAP(t, t.TempDir(), entriesOf(messages), nil).Infos[0].Description; strings.Count(got, words) != 3 || strings.Contains(got, "\nclose") {
		t.Errorf("the alert says %q", got)
	}
}

func TestOnlyAMarkedCallIsExportedAsAnExercise(t *testing.T) {
	for exercise, want := range map[string]string{"": "Actual", "ex-ab12cd": "Exercise"} {
		help := sos(1, 10, string(call.Body{Text: "EXERCISE", Exercise: exercise}.Encode()))
		for _, messages := range [][]floodlight.Message{{help}, {help, say(1, 20, call.Cancel, help)}} {
			if alert := exportCAP(t, t.TempDir(), entriesOf(messages), nil); alert.Status != want || !strings.Contains(alert.Note, exercise) {
				t.Errorf("the alert is %+v", alert)
			}
		}
		if table, features := written(t, CSV, help), written(t, GeoJSON, help); !strings.HasSuffix(table, ","+exercise+","+call.CodeOf(help.ID).String()+",,,,,false\n") ||
			!strings.Contains(features, `"exercise":"`+exercise+`"`) {
			t.Errorf("the files are %s and %s", table, features)
		}
	}
}
