package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
)

// vet returns the body to save for a guest. It is written afresh from what was understood, so it has nothing
// that a later release might take for an order.
func (s *server) vet(r *http.Request, kind floodlight.Kind, raw []byte, key string) (_ floodlight.Kind, vetted []byte, err error) {
	role, body := RoleOf(r), call.Parse(raw)
	switch {
	case len(raw) == 0:
		return kind, nil, floodlight.ErrEmpty
	case body.Binary:
		return kind, nil, forbidden("the role %v sends only text", role)
	case body.Act != "" && body.Device == "":
		return kind, nil, forbidden("the role %v needs a device in the trailer of a reply", role)
	}
	needsOwnCall, allowed := role.maySay(body)
	if !allowed {
		return kind, nil, forbidden("the act %s is not for the role %v", body.Act, role)
	}
	if body.Device, err = s.deviceFor(r, body); err != nil {
		return kind, nil, err
	}
	body.Via = "" // which is for the node to say
	if vetted = body.Encode(); len(vetted) > floodlight.MaxBodyBytes {
		return kind, nil, fmt.Errorf("%w: it has %d with the trailer that names its device", floodlight.ErrTooLong, len(vetted))
	}
	if !needsOwnCall {
		return kind, vetted, nil
	}
	// A retry is saved as its first try was, whatever the node has lost or fetched since.
	if s.node.Repeats(kind, vetted, key) {
		return kind, vetted, nil
	}
	lostKind, lost := forLostCall(kind, body)
	if err = s.checkCaller(r.Context(), body); errors.Is(err, errCallLost) || s.node.Repeats(lostKind, lost, key) {
		return lostKind, lost, nil
	}
	return kind, vetted, err
}

// forLostCall is what a caller's reply is saved as if the node cannot speak for its call.
func forLostCall(kind floodlight.Kind, body call.Body) (floodlight.Kind, []byte) {
	if body.Act != call.Update { // unlike a claim of resolved, a cancel does nothing to a call that is not hers
		body.Act = call.Cancel
		return kind, body.Encode()
	}
	// Her words must reach the crews all the same.
	body.Act, body.Call, body.Seq, body.CallS = "", floodlight.ID{}, 0, 0
	if body.Earlier != "" {
		body.Text, body.Earlier = body.Earlier+"\n"+body.Text, ""
	}
	return floodlight.KindSOS, body.Encode()
}

// maySay refuses every act that it does not know.
func (role Role) maySay(body call.Body) (onlyOfOwnCall, allowed bool) {
	switch body.Act {
	case "":
		return false, true
	case call.Update, call.Cancel:
		return true, true
	case call.Resolved:
		return role == Resident, true
	case call.OnMyWay, call.Withdraw:
		return false, role == Crew && body.Call != floodlight.ID{} && body.Topic == "" && !body.Reopen
	}
	return false, false
}

// errCallLost says that after a restore or a wipe the node lacks a reply's call, or the key that made it.
var errCallLost = errors.New("the node cannot speak for the call")

// checkCaller refuses a reply to a call that its device did not make.
func (s *server) checkCaller(ctx context.Context, reply call.Body) error {
	switch help, held, err := s.callByID(ctx, reply.Call); {
	case err != nil, madeBy(help, reply.Device):
		return err
	case !held, reply.Act == call.Update && help.First.Device == reply.Device:
		return errCallLost
	}
	return forbidden("the act %s is only for a call that this device made here", reply.Act)
}

func madeBy(call index.Call, device string) bool {
	return call.First.Own && call.First.Device == device
}

// callByID reads no more history than it must.
func (s *server) callByID(ctx context.Context, id floodlight.ID) (call index.Call, held bool, err error) {
	for reading := true; (!held || call.Partial) && reading && err == nil; {
		err = cmp.Or(ctx.Err(), s.inRoom(ctx, s.lookups, func() error {
			return s.calls.Read(func(v *index.View) {
				call, held = v.Call(id, 0)
				reading = v.Reading()
			})
		}))
	}
	return call, held, err
}
