package handover

import (
	"strings"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/web/api/schema"
)

func TestTheReportSaysThatEachCallerHasLeftHerAddress(t *testing.T) {
	var text strings.Builder
	left := schema.Call{Post: schema.Post{Text: "At 12 Mill Road", Moved: true}}
	row := schema.Case{Group: schema.Group{Call: left, Duplicates: []schema.Call{left}}}
	err := Text(&text, schema.Report{Desk: schema.Desk{Calls: []schema.Case{row}}}, time.UTC)
	if err != nil || strings.Count(text.String(), "MOVED") != 2 {
		t.Errorf("the report (%v) is:\n%s", err, &text)
	}
}
