package sim_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/lab/scenario"
	"floodlight.example/floodlight/internal/lab/sim"
)

func TestLineIsASteadyEdgeAndItsBytesAreApart(t *testing.T) {
	s, dir := scenario.New(), t.TempDir()
	s.DurationS, s.Phones = 70, []scenario.Phone{{Cap: 4}, {X: 9000, Cap: 4}}
	s.LongLinks = []scenario.LongLink{{Contact: scenario.Contact{Span: scenario.Span{To: time.Hour}, B: 1}, MbitS: 2, LatencyMS: 300}}
	s.Sends = []scenario.Send{send(35, 0)}
	report := run(t, s, sim.Options{Dir: dir})
	if report.MostOwed != 2 || report.SpreadMaxS < 0.3 || report.SpreadMaxS > 0.4 {
		t.Errorf("%d were owed, and took %.3f s", report.MostOwed, report.SpreadMaxS)
	}
	table, err := os.ReadFile(filepath.Join(dir, "airtime.csv"))
	if rows := strings.Fields(string(table)); err != nil || !strings.HasSuffix(rows[0], ",other_sent_bytes,other_received_bytes") || strings.Split(rows[1], ",")[2] != "0" {
		t.Errorf("airtime.csv has %q: %v", table, err)
	}
}
