package schema

import "floodlight.example/floodlight/internal/dispatch/call"

// Enrolment is a node's own. It has no role if the node trusts no key.
type Enrolment struct {
	Code call.Holder `json:"code"`
	call.Standing
	MayEnrol  []call.Role  `json:"may_enrol,omitzero"`   // the roles that it can give
	SealedFor []string     `json:"sealed_for,omitempty"` // the offices to which its calls are sealed
	SealTo    call.Offices `json:"seal_to,omitzero"`     // their keys, for a call
}

// Member is a node that has been enrolled or revoked.
type Member struct {
	Code call.Holder `json:"code"`
	call.Standing
	Enrols bool `json:"enrols,omitzero"` // it is a station that may enrol volunteers
	// Taken counts the open calls that a volunteer, or the crews of a sheet, have taken with no assignment.
	Taken int `json:"taken,omitzero"`
	// Keyed counts the calls that they have been given the keys of for that, in the last hour.
	Keyed int `json:"keyed,omitzero"`
}

// Roster is whom a node believes, beside its desks.
type Roster struct {
	Members []Member `json:"members"`
}

// Revocation asks for one.
type Revocation struct {
	// Doubt says that the rescues which the holder has reported, and its guests' ends, are not to stand either.
	Doubt bool `json:"doubt,omitzero"`
}

// Returned is a call that waits again, since its crew has been revoked.
type Returned struct {
	Call ID     `json:"call"`
	Code string `json:"code"`
	From string `json:"from"` // the name in the revocation
}
