package call

import (
	"encoding/base64"
	"encoding/binary"
	"slices"
)

// Enrol is the word, about NoCall, that carries a Grant.
const Enrol Act = "enrol"

// Role is what a speaker's word is worth. It is empty at a node that trusts no key, and so believes everyone.
type Role string

// The roles.
const (
	RoleDesk      Role = "desk"      // its key is trusted
	RoleCrew      Role = "crew"      // a desk has enrolled it
	RoleStation   Role = "station"   // likewise, and it vouches for the crews of its sheet
	RoleVolunteer Role = "volunteer" // a desk or a station has enrolled it
	RoleSheet     Role = "sheet"     // it is a guest with the crews' sheet of a desk or a station
	RoleNeighbour Role = "neighbour" // anyone else
	RoleRevoked   Role = "revoked"
)

// Enrolled reports whether a grant can give the role.
func (r Role) Enrolled() bool { return r == RoleCrew || r == RoleStation || r == RoleVolunteer }

// Believed reports whether a claim in the role takes a call out of waiting.
func (r Role) Believed() bool { return r != RoleNeighbour && r != RoleRevoked }

// Grant gives a node a role, under the Name of its Body, or revokes it.
type Grant struct {
	Holder Holder
	// Role is empty in a word that only lists a part of what a revocation has no room for.
	Role Role
	// Round counts the holder's revocations that have been undone. In one round a revocation outweighs every grant, so no
	// desk undoes one that it has not heard of.
	Round uint32
	// Enrols lets a station enrol volunteers.
	Enrols bool
	// Stands has the tags of the revoked holder's messages that still count, and Crews the crews whose jobs go back.
	Stands, Crews []uint64
}

// mostListed is how many tags a revocation's message has room for.
const mostListed = 150

// Parts cuts a revocation into words that fit. The one that revokes is the last, so it never stands without its lists.
func (g Grant) Parts() (parts []Grant) {
	for len(g.Stands)+len(g.Crews) > mostListed {
		stands := min(len(g.Stands), mostListed)
		crews := mostListed - stands
		parts = append(parts, Grant{Holder: g.Holder, Round: g.Round, Stands: g.Stands[:stands], Crews: g.Crews[:crews]})
		g.Stands, g.Crews = g.Stands[stands:], g.Crews[crews:]
	}
	return append(parts, g)
}

// Edition orders the grants of one holder. Those of one edition go by their Seq.
func (g *Grant) Edition() int64 {
	if g.Role.Enrolled() {
		return 2*int64(g.Round) + 1
	}
	return 2*int64(g.Round) + 2
}

// grantTrailer ignores a value of another type, as a trailer does for its later keys.
type grantTrailer struct {
	Holder any `json:"holder,omitempty"`
	Role   any `json:"role,omitempty"`
	Round  any `json:"round,omitempty"`
	Enrols any `json:"enrols,omitempty"`
	Stands any `json:"stands,omitempty"`
	Crews  any `json:"crews,omitempty"`
}

func (g *Grant) trailer() grantTrailer {
	if g == nil {
		return grantTrailer{}
	}
	return grantTrailer{g.Holder.letters(), given(g.Role), given(g.Round), given(g.Enrols), given(tagsText(g.Stands)), given(tagsText(g.Crews))}
}

// grant is nil if it names no holder, or a role that this release does not know.
func (t grantTrailer) grant() *Grant {
	code, _ := t.Holder.(string)
	role, _ := t.Role.(string)
	holder, err := ParseHolder(code)
	g := &Grant{holder, Role(role), count(t.Round), t.Enrols == true && Role(role) == RoleStation, parseTags(t.Stands), parseTags(t.Crews)}
	if err != nil || !g.Role.Enrolled() && g.Role != RoleRevoked && g.Role != "" {
		return nil
	}
	return g
}

func tagsText(tags []uint64) string {
	raw, _ := binary.Append(nil, binary.BigEndian, tags) // their size is fixed
	return base64.RawURLEncoding.EncodeToString(raw)
}

func parseTags(value any) (tags []uint64) {
	text, _ := value.(string)
	if raw, err := base64.RawURLEncoding.DecodeString(text); err == nil && len(raw)%8 == 0 {
		for tag := range slices.Chunk(raw, 8) {
			tags = append(tags, binary.BigEndian.Uint64(tag))
		}
	}
	return tags
}

// Grants reports whether a message carries a Grant from its node itself, and not from a guest.
func (b *Body) Grants() bool { return b.Grant != nil && b.Call == NoCall && !IsGuest(b.Device) }
