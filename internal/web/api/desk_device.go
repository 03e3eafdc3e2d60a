package api

import (
	"context"
	"net/http"
	"slices"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
	"floodlight.example/floodlight/internal/web/api/schema"
)

// Messages carry a device of the role Desk either plain or hashed. A call or a crew goes on in the form in which it began.

// callersDevice is empty too if the node lacks the call. It does not wait for the index.
func (s *server) callersDevice(id floodlight.ID) string {
	first, _, _ := s.node.Find(id)
	return call.Parse(first.Body).Device
}

// asBefore hashes the device of a raw reply if its sender is known by that hash. A retry goes as its first try did.
func (s *server) asBefore(ctx context.Context, kind floodlight.Kind, raw []byte, key string) []byte {
	body := call.Parse(raw)
	plain := body.Device
	if body.Act == "" || plain == "" || s.node.Repeats(kind, raw, key) {
		return raw
	}
	body.Device = Desk.Device(plain)
	hashed, caller := body.Encode(), s.callersDevice(body.Call)
	known := caller == body.Device || s.node.Repeats(kind, hashed, key)
	if !known && caller != plain && body.Topic == "" && (body.Act.Claims() || body.Act == call.Withdraw) {
		_ = s.inRoom(ctx, s.lookups, func() error { // or it goes as it was written
			return s.calls.Read(func(v *index.View) { known = answersByHash(v, body.Call, plain) })
		})
	}
	if known {
		return hashed
	}
	return raw
}

// answersByHash goes by what a device has said on a call, or else by how it has signed on.
func answersByHash(v *index.View, id floodlight.ID, plain string) bool {
	c, _ := v.Call(id, 0)
	if said, spoke := c.SaidBy(plain, Desk.Device(plain)); spoke {
		return said.Device != plain
	}
	_, signedOn := v.Crew(call.CrewOf(v.Reader().Identity, Desk.Device(plain)), 0)
	return signedOn && Desk.CrewDevice(v, plain) != plain
}

// CrewDevice is Device, except for a crew that is known by its plain one.
func (role Role) CrewDevice(v *index.View, device string) string {
	if role == Desk {
		if crew, held := v.Crew(v.OwnCrew(device), 0); held || crew.MoreJobs > 0 {
			return device
		}
	}
	return role.Device(device)
}

// asListed makes that the speaker's usual device, for what a crew says.
func (s *server) asListed(r *http.Request, from schema.Act, who *call.Speaker) error {
	crewsAct := slices.Contains([]call.Act{call.SignOn, call.OnMyWay, call.Withdraw, call.Resolved}, from.Act)
	if RoleOf(r) != Desk || from.Device == "" || !crewsAct || from.Side == call.AsCaller {
		return nil
	}
	choose := func(v *index.View) {
		i := slices.Index(who.Devices, Desk.CrewDevice(v, from.Device))
		who.Devices[0], who.Devices[i] = who.Devices[i], who.Devices[0]
	}
	if from.Act == call.SignOn {
		return s.inRoom(r.Context(), s.signers, func() error { return s.calls.ReadCrews(r.Context(), choose) })
	}
	return s.inRoom(r.Context(), s.lookups, func() error { return s.calls.Read(choose) }) // an answer does not wait for all of history
}
