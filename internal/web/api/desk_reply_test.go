package api

import (
	"fmt"
	"net/http"
	"testing"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/web/api/schema"
)

func TestTheDesksRawReplyIsHeardOnItsOwnCall(t *testing.T) {
	r := shelterOn(t, t.TempDir())
	made := r.callAs(Desk, `{"device":"ann"}`)
	for _, step := range []struct {
		device string
		want   call.State
	}{{"bob", call.StateOpen}, {"ann", call.StateCancelled}} {
		body := call.Body{Act: call.Cancel, Call: floodlight.ID(made.Call), Seq: 1, Device: step.device}
		r.do(post+"?kind=sos", string(body.Encode()), bearer(Desk), "Content-Type: "+schema.BinaryType).id()
		if got := r.now(made).State; got != step.want {
			t.Errorf("after %s's cancel it is %s", step.device, got)
		}
	}
}

func TestACrewOnTheListUnderItsPlainDeviceKeepsItsJobsWithTheDesksToken(t *testing.T) {
	r := newDeskRig(t)
	_, err := r.node.Send(t.Context(), floodlight.KindSOS, call.Body{Act: call.SignOn, Call: call.NoCall, Seq: 1, Name: "Boat 7", Device: "boat"}.Encode(), "")
	check(t, err)
	job := r.callAs(Resident, `{"text":"Two on the roof","device":"ann"}`)
	r.actAs(Desk, job, fmt.Sprintf(`{"act":"assign","crew":"%v"}`, call.CrewOf(r.node.Status().Identity, "boat"))).acted()

	r.as(Desk, "GET /v1/jobs?device=boat", "").has("Two on the roof")
	r.as(Desk, "POST /v1/crews", `{"device":"boat","name":"Boat 7"}`).want(http.StatusOK)
	r.actAs(Desk, job, `{"act":"on_my_way","device":"boat"}`).acted()
	crews := decoded[schema.Crews](r.as(Desk, "GET /v1/crews", "")).Crews
	if len(crews) != 1 || r.now(job).Assignments[0].State != call.JobAccepted {
		t.Errorf("the crews are %+v", crews)
	}
}
