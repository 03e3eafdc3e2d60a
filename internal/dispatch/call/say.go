package call

import (
	"cmp"
	"crypto/sha256"
	"slices"

	"floodlight.example/floodlight"
)

// Say is the act of the words between the desks and one station or crew. Its Kind says which.
const Say Act = "say"

// The kinds of Say. A desk's has the Party's node as its Holder.
const (
	// SayText has words, in its Text or in its Box. The first of its Tags names the key to that, and the others those whom its Wraps give it to.
	SayText = "text"
	// SayKey gives such a key to more desks.
	SayKey = "key"
	// SayGot says that the texts in its Got have reached its sender's node.
	SayGot = "got"
	// SayRead says that a person there has seen them.
	SayRead = "read"
)

// Party is whose thread it is: a node's own, or that of a crew which has signed on with the node's sheet.
type Party struct {
	Node Holder
	Crew Crew
}

// PartyOf takes a Body.Device. All but a node's guests speak for the node.
func PartyOf(key []byte, device string) Party {
	if !IsGuest(device) {
		device = ""
	}
	return Party{HolderOf(key), CrewOf(key, device)}
}

// Guest reports whether it is a sheet's crew.
func (p Party) Guest() bool { return uint64(p.Crew) != p.Node.Tag() }

// Party is that of a Say, which may claim to be from a desk. A node gives its guests' receipts too.
func (p *Post) Party() (party Party, asDesk bool) {
	party = PartyOf(p.Message.Origin, p.Device)
	switch to := p.Cipher.Holder; {
	case party.Guest():
	case to != Holder{}:
		return Party{to, cmp.Or(p.Crew, Crew(to.Tag()))}, true
	case p.Kind != SayText:
		party.Crew = cmp.Or(p.Crew, party.Crew)
	}
	return party, false
}

// TextMark stands for a text in receipts. It is the same for each try at one.
func (p *Post) TextMark() Mark {
	if p.Once == "" {
		return MarkOf(p.Message.ID)
	}
	sum := sha256.Sum256(slices.Concat(p.Message.Origin, []byte(p.Once)))
	return MarkOf(floodlight.ID(sum[:]))
}

// OfParty is Of for one whose key may not be known.
func (r *Roster) OfParty(p Party) Standing {
	if r == nil {
		return Standing{}
	}
	for key := range r.trust {
		if HolderOf(key[:]) == p.Node {
			return r.Of(key[:], p.Guest())
		}
	}
	return cmp.Or(r.members[p.Node], &Member{Standing: Standing{Role: RoleNeighbour}}).forGuest(p.Guest())
}

// Believed is false for a neighbour, and for one that has been revoked.
func (s Standing) Believed() bool { return s.Role != RoleNeighbour && s.Role != RoleRevoked }
