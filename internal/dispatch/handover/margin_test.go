package handover

import (
	"strings"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/web/api/schema"
)

func TestTheReportGivesEachPositionsMargin(t *testing.T) {
	within := func(metres int) schema.Call {
		return schema.Call{Post: schema.Post{At: &call.Position{Lat: 38.314, Lon: -76.421}, WithinM: metres}}
	}
	var text strings.Builder
	row := schema.Case{Group: schema.Group{Call: within(3000), Duplicates: []schema.Call{within(700)}}}
	err := Text(&text, schema.Report{Desk: schema.Desk{Calls: []schema.Case{row}}}, time.UTC)
	for _, want := range []string{"within 3000 m", "within 700 m"} {
		if err != nil || !strings.Contains(text.String(), want) {
			t.Errorf("there is no %q (%v) in:\n%s", want, err, &text)
		}
	}
}
