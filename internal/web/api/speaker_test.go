package api

import (
	"fmt"
	"net/http"
	"testing"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/web/api/schema"
)

func TestADeviceSpeaksAsTheNodeOnlyIfItSaysThatItIsTheCaller(t *testing.T) {
	r := newRig(t)
	acts := fmt.Sprintf("POST /v1/calls/%s/acts", floodlight.ID(r.do("POST /v1/calls", `{"text":"Roof"}`).acted().Call))
	r.do(acts, `{"act":"close"}`).acted()
	for _, act := range []call.Act{call.Resolved, call.OnMyWay, call.Withdraw, call.Note} {
		if got := r.do(acts, fmt.Sprintf(`{"act":%q,"device":%[1]q}`, act)).acted(); got.As != string(act) {
			t.Errorf("%s was sent as %q", act, got.As)
		}
	}
	r.do(acts, `{"act":"cancel","device":"boat"}`).refused(http.StatusConflict, "not_yours", "")
	if got := r.do(acts, `{"act":"cancel","device":"screen","side":"caller"}`).acted(); got.As != "" {
		t.Errorf("the screen's cancel was sent as %q", got.As)
	}
}

func TestTheDesksRoleDoesNotPublishAResidentsSecret(t *testing.T) {
	r := shelterOn(t, t.TempDir())
	hers, other := r.callAs(Resident, `{"device":"secret"}`), r.callAs(Resident, `{"device":"bob"}`)
	published := r.actAs(Desk, other, `{"act":"note","text":"Where?","device":"secret"}`).acted().As
	r.actAs(Resident, hers, fmt.Sprintf(`{"act":"cancel","device":%q}`, published)).refused(http.StatusConflict, "not_yours", "")
}

func TestARetryKeepsItsIDUnderAnyNameOfTheStationAndInAnyRole(t *testing.T) {
	r := newDeskRig(t)
	first := map[string]floodlight.ID{}
	for i, name := range []string{"", "Lincoln School", "Lincoln Gym", ""} {
		if name != "" {
			r.as(Desk, "PUT /v1/station", `{"name": %q, "kind": "shelter"}`, name).want(http.StatusOK)
		} else {
			r.as(Desk, "DELETE /v1/station", "").want(http.StatusOK)
		}
		for key := range i + 1 {
			for _, line := range []string{"POST /v1/calls", "POST /v1/safe"} {
				for _, role := range []Role{Resident, Desk} {
					request := fmt.Sprint(key, len(line))
					id := r.do(line, `{"name":"Ann Lee","device":"ann"}`, bearer(role), "Idempotency-Key: "+request).id()
					if before, tried := first[request]; tried && before != id {
						t.Errorf("as %v at %q, a retry of %s got another id", role, name, line)
					}
					first[request] = id
				}
			}
		}
	}
}

func TestAGuestsUpdateOfALostCallIsACallWhateverItsKind(t *testing.T) {
	r := shelterOn(t, t.TempDir())
	body := call.Body{Act: call.Update, Call: floodlight.ID{1}, Device: "ann", Text: "Trapped"}
	id := r.do(post+"?kind=status", string(body.Encode()), bearer(Resident), "Content-Type: "+schema.BinaryType).id()
	if got := r.callNow(id); got.Text != "Trapped" {
		t.Errorf("the call is %+v", got)
	}
}
