package api

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"floodlight.example/floodlight/internal/dispatch/call"
)

func TestOnlyTheOwnerOfADeskEnrolsAndRevokes(t *testing.T) {
	r, _ := rolesRig(t)
	boat := call.Holder{7}
	grant, revocation := fmt.Sprintf(`{"code": %q, "name": "Boat 7"}`, boat), fmt.Sprintf("POST /v1/roster/%v/revoke", boat)
	owner := serve(t, New(r.node, Config{Trust: func() call.Trust { return call.Trust{[32]byte(r.node.Status().Identity): "County EOC"} }}))
	for _, role := range []Role{Desk, Crew, Resident} {
		r.do("POST /v1/roster", grant, bearer(role)).refused(http.StatusForbidden, "forbidden", "")
		r.sayAs(role, call.Body{Act: call.Enrol, Call: call.NoCall, Grant: &call.Grant{Holder: boat, Role: call.RoleCrew}}).refused(http.StatusForbidden, "forbidden", "")
	}
	newRig(t).do("POST /v1/roster", grant).refused(http.StatusConflict, "not_trusted", "only a desk")
	owner.do(revocation, "{}").refused(http.StatusNotFound, "not_found", "nobody")
	owner.do("POST /v1/roster", strings.Replace(grant, "0", "1", 1)).refused(http.StatusBadRequest, "malformed", "wrong character")
	for _, step := range []struct{ line, body, role string }{
		{"POST /v1/roster", grant, "crew"}, {"POST /v1/roster", grant, "crew"}, {"GET /v1/enrolment", "", "desk"},
		{revocation, "{}", "revoked"}, {revocation, "{}", "revoked"}, {"GET /v1/roster", "", "revoked"},
	} {
		if got := owner.do(step.line, step.body); !strings.Contains(string(got.body), `"role":"`+step.role) {
			t.Errorf("%s gives %s", step.line, got.body)
		}
	}
	owner.do("POST /v1/roster", grant).refused(http.StatusConflict, "revoked", "")
	if sent := r.node.Status().Messages; sent != 2 {
		t.Errorf("a grant and a revocation took %d messages", sent)
	}
}
