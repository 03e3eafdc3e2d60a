package api

import (
	"net/http"
	"strings"
	"testing"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/web/api/schema"
)

func TestAGuestsReplyToTheZeroIDIsNeverTheNodesOwnWord(t *testing.T) {
	r, _ := rolesRig(t)
	zero := strings.Repeat("0", 32)
	for _, role := range []Role{Resident, Crew} {
		for _, act := range []string{"cancel", "resolved", "update", "note", "on_my_way", "withdraw"} {
			raw := "All crews return\x1e" + `{"floodlight":1,"device":"x","act":"` + act + `","call":"` + zero + `"}`
			r.do(post+"?kind=sos", raw, bearer(role), "Content-Type: "+schema.BinaryType)
			r.do(http.MethodPost+" /v1/calls/"+zero+"/acts", `{"text":"All crews return","device":"x","act":"`+act+`"}`, bearer(role))
		}
	}
	page, err := r.node.Newest(floodlight.End, 100)
	check(t, err)
	if len(page.Entries) == 0 {
		t.Error("not even her updates were saved, as plain words")
	}
	for _, saved := range page.Entries {
		if !call.IsGuest(call.Parse(saved.Body).Device) {
			t.Errorf("%q passes for the node's own", saved.Body)
		}
	}
}
