package handover

import (
	"strings"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/web/api/schema"
)

func TestTheReportDoubtsAPlaceFromBeforeHerLatestWords(t *testing.T) {
	for _, stale := range []bool{false, true} {
		var text strings.Builder
		row := schema.Case{Group: schema.Group{Call: schema.Call{Post: schema.Post{Place: "12 Mill Road"}, Stale: stale}}}
		err := Text(&text, schema.Report{Desk: schema.Desk{Calls: []schema.Case{row}}}, time.UTC)
		if err != nil || strings.Contains(text.String(), "before the latest news") != stale {
			t.Errorf("stale: %v, and the report is (%v):\n%s", stale, err, &text)
		}
	}
}

func TestTheReportGivesADuplicatesAddressAndItsDoubt(t *testing.T) {
	var text strings.Builder
	row := schema.Case{Group: schema.Group{Duplicates: []schema.Call{{Post: schema.Post{Place: "12 Mill Road"}, Stale: true}}}}
	err := Text(&text, schema.Report{Desk: schema.Desk{Calls: []schema.Case{row}}}, time.UTC)
	if err != nil || !strings.Contains(text.String(), "12 Mill Road, from before the latest news") {
		t.Errorf("the report is (%v):\n%s", err, &text)
	}
}
