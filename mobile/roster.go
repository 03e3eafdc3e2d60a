package mobile

import (
	"context"

	"floodlight.example/floodlight/internal/dispatch/act"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/desk"
	"floodlight.example/floodlight/internal/dispatch/index"
)

// What a speaker's word is worth. A node that trusts no key gives no roles, and believes everyone.
const (
	RoleDesk      = string(call.RoleDesk)
	RoleCrew      = string(call.RoleCrew)
	RoleStation   = string(call.RoleStation)
	RoleVolunteer = string(call.RoleVolunteer)
	// RoleSheet is a crew that has signed on with the sheet of a desk or of an enrolled station.
	RoleSheet = string(call.RoleSheet)
	// RoleNeighbour is anyone else. Its word is shown, and takes no call from the crews.
	RoleNeighbour = string(call.RoleNeighbour)
	RoleRevoked   = string(call.RoleRevoked)
)

// Member is a node, as its county knows it.
type Member struct {
	// Code is for a desk to type. QRText is the same for a desk to scan. Neither is a secret.
	Code, QRText string
	// Name is that of its grant, and VouchedBy the office or the station whose grant that is.
	Role, Name, VouchedBy string
	// Enrols says that it can enrol others.
	Enrols bool
}

func newMember(code call.Holder, s call.Standing, enrols bool) *Member {
	return &Member{code.String(), call.HolderScheme + code.String(), string(s.Role), s.As, s.By, enrols}
}

// Members is a list of them.
type Members struct{ members []*Member }

// Size is how many there are.
func (m *Members) Size() int { return len(m.members) }

// Get returns one, counting from zero.
func (m *Members) Get(i int) *Member { return at(m.members, i) }

// Enrolment returns the node's own.
func (n *Node) Enrolment() (own *Member, err error) {
	err = n.read(func(v *index.View) {
		e := desk.Enrolment(v)
		own = newMember(e.Code, e.Standing, e.MayEnrol != nil)
	})
	return own, err
}

// Roster returns those who are enrolled, by name, and then those who are revoked.
func (n *Node) Roster() (all *Members, err error) {
	err = n.read(func(v *index.View) {
		all = new(Members)
		for _, m := range desk.Roster(v).Members {
			all.members = append(all.members, newMember(m.Code, m.Standing, m.Enrols))
		}
	})
	return all, err
}

// Grant gives another node a role.
type Grant struct {
	// Code is as it was scanned or typed. Role is a crew's if it is empty, and at a station a volunteer's.
	Code, Name, Role string
	// Enrols lets a station enrol volunteers, and Again undoes a revocation.
	Enrols, Again bool
}

// NewGrant makes one.
func NewGrant(code, name string) *Grant { return &Grant{Code: code, Name: name} }

// Enrol sends a grant, from a desk or from a station that may. It is safe to repeat. It fails with "not_trusted" or "revoked".
func (n *Node) Enrol(g *Grant) error {
	if g == nil {
		g = new(Grant)
	}
	holder, err := call.ParseHolder(g.Code)
	if err == nil {
		err = n.station.Writer.Enrol(context.Background(), act.Enrolment{Code: holder, Name: g.Name, Role: call.Role(g.Role), Enrols: g.Enrols, Again: g.Again})
	}
	return coded(err)
}

// Revoke ends a node's role, and its open jobs. The rescues that it has reported stand, unless they are doubted.
func (n *Node) Revoke(code string, doubt bool) error {
	holder, err := call.ParseHolder(code)
	if err == nil {
		err = n.station.Writer.Revoke(context.Background(), holder, doubt)
	}
	return coded(err)
}
