package api

import (
	"net/http"
	"strings"
	"testing"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
)

func TestAHelperWithTheDesksTokenCountsOnceByEitherRoute(t *testing.T) {
	for _, routes := range []string{"acts raw", "raw acts", "crews raw acts", "raw crews acts raw"} {
		r := shelterOn(t, t.TempDir())
		made := r.callAs(Resident, `{"device":"ann"}`)
		for route := range strings.FieldsSeq(routes) {
			switch route {
			case "acts":
				r.actAs(Desk, made, `{"act":"on_my_way","device":"boat"}`).acted()
			case "raw":
				r.sayAs(Desk, call.Body{Act: call.OnMyWay, Call: floodlight.ID(made.Call), Device: "boat"}).id()
			case "crews":
				r.do("POST /v1/crews", `{"device":"boat","name":"Boat 7"}`, bearer(Desk)).want(http.StatusOK)
			}
		}
		if coming := r.now(made).Coming; coming != 1 {
			t.Errorf("by %s, %d are on the way", routes, coming)
		}
	}
}

func TestAnEndingPicksNoRealCallUnlessItIsAskedTo(t *testing.T) {
	r := shelterOn(t, t.TempDir())
	made := r.callAs(Resident, `{"device":"ann"}`)
	r.exercise("end", `{"seen":%q}`, r.preview("").Seen).want(http.StatusOK)
	r.wantStates("open", made)
}
