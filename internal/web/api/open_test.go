package api

import (
	"errors"
	"net/http"
	"testing"

	"floodlight.example/floodlight/internal/support/knownbug"
	"floodlight.example/floodlight/internal/web/api/schema"
)

func TestKnownBugACountryCodeHidesANumberInACheckIn(t *testing.T) {
	r := newDeskRig(t)
	r.as(Resident, "POST /v1/safe", `{"device": "ann", "name": "Ann 757-555-0142"}`).id()
	found := func(name string) int {
		return len(decoded[schema.People](r.as(Resident, "GET /v1/safe?name="+name, "").want(http.StatusOK)).People)
	}
	if found("7575550142") != 1 {
		t.Fatal("the number itself is not found")
	}
	var symptom error
	if found("%2B1+757+555+0142") == 0 {
		symptom = errors.New("it is not found with +1")
	}
	knownbug.Shows(t, symptom)
}
