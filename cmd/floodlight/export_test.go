package main

import (
	"encoding/json"
	"strings"
	"testing"
)

func TestExportGivesCallsAndTheirStates(t *testing.T) {
	u := newUser(t)
	u.startNode()
	closed := u.run("send", "--sos", "never mind")
	u.run("send", "--sos", "=roof")
	u.run("send", "not a call")
	u.run("send", "--sos", "\x1e"+`{"floodlight":1,"act":"cancel","call":"`+closed+`"}`)

	var collection struct {
		Features []struct{ Properties struct{ Text, State string } }
	}
	check(t, json.Unmarshal([]byte(u.run("export")), &collection))
	if f := collection.Features; len(f) != 2 || f[0].Properties.Text != "=roof" || f[1].Properties.State != "cancelled" {
		t.Errorf("the features are %+v", f)
	}
	if rows := strings.Split(u.run("export", "--format", "csv", "--open"), "\n"); len(rows) != 2 || !strings.Contains(rows[1], ",'=roof,") {
		t.Errorf("the open calls are %q", rows)
	}
	u.fails(exitUsage, "geojson or csv, not", "export", "--format", "kml")
}
