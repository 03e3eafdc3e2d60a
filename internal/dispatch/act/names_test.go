package act_test

import (
	"maps"
	"testing"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/desk"
	"floodlight.example/floodlight/internal/dispatch/index"
)

func TestAnSOSUnderAPartOfANameMarksCheckInsAndHidesNone(t *testing.T) {
	for caller, want := range map[string]map[string]bool{
		"Maria":            {"Maria Lopez": true, "Maria Chen": true},
		"Maria Lopez Diaz": {"Maria Lopez": true, "Maria Chen": false},
		"lópez, maría":     {"Maria Chen": false},
		"Maria Ana Chen":   {"Maria Lopez": false},
		"Ann":              {"Maria Lopez": false, "Maria Chen": false},
		"":                 {"Maria Lopez": false, "Maria Chen": false},
	} {
		n := newNode(t, 9)
		for _, name := range []string{"Maria Lopez", "Maria Chen"} {
			body, err := call.ComposeCheckIn(phone(""), name, "")
			check(t, err)
			_, err = disk{n.History, n}.Send(t.Context(), floodlight.KindStatus, body.Encode(), "")
			check(t, err)
		}
		n.sos("", call.Intent{Text: "Help", Name: caller})
		got := map[string]bool{}
		n.read(func(v *index.View) {
			for _, p := range desk.People(v, "Maria").People {
				got[p.Name] = p.CalledSince
			}
		})
		if !maps.Equal(got, want) {
			t.Errorf("after an SOS as %q, found and marked are %v, want %v", caller, got, want)
		}
	}
}

func TestACallHidesHerCheckInHoweverManyHerPhoneMakesAfterIt(t *testing.T) {
	n := newNode(t, 9)
	body, err := call.ComposeCheckIn(phone(""), "Ann Lee", "")
	check(t, err)
	_, err = disk{n.History, n}.Send(t.Context(), floodlight.KindStatus, body.Encode(), "")
	check(t, err)
	n.sos("", call.Intent{Text: "Help", Name: "Ann Lee"})
	for range 200 {
		n.sos("", call.Intent{Text: "Help", Name: "Bob Ray"})
	}
	n.read(func(v *index.View) {
		if found := desk.People(v, "Ann Lee").People; len(found) > 0 {
			t.Errorf("she is listed as safe: %+v", found)
		}
	})
}
