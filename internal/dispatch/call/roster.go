package call

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"maps"
	"slices"
	"time"

	"floodlight.example/floodlight"
)

// Standing is who a speaker is, by the word of the keys that a node trusts.
type Standing struct {
	Role Role   `json:"role,omitzero"`
	As   string `json:"enrolled_as,omitzero"` // the name in its grant
	By   string `json:"vouched_by,omitzero"`  // the office or the station whose word that is
}

// Called is the name to show for a speaker that gives itself one. A crew or a volunteer has that of its grant.
func (s Standing) Called(typed string) string {
	if s.Role == RoleCrew || s.Role == RoleVolunteer || s.Role == RoleRevoked || typed == "" {
		return cmp.Or(s.As, typed)
	}
	return typed
}

// Describe says it for people. It is empty if there is no role.
func (s Standing) Describe() string {
	switch s.Role {
	case "", RoleRevoked:
		return string(s.Role)
	case RoleNeighbour:
		return "a neighbour"
	case RoleDesk:
		return "a desk of " + s.As
	case RoleSheet:
		return "a crew of " + s.By
	}
	return "the " + string(s.Role) + " " + s.As + ", enrolled by " + s.By
}

// Member is a node that has been enrolled or revoked.
type Member struct {
	Standing
	Holder Holder
	Round  uint32
	Enrols bool
	// Station is the one that has enrolled it. It is zero if a desk has spoken of it.
	Station Holder
	// Issuer sent the word that decides, and Grant is its id.
	Issuer Holder
	Grant  floodlight.ID
	// Seq is the highest of the words that it rests on. At and Since are the place and the arrival of the one that decides.
	Seq   int64
	At    floodlight.Cursor
	Since time.Time
	// Last and Changed are those of the last of them to arrive.
	Last    floodlight.Cursor
	Changed time.Time

	stands, crews []uint64 // sorted
	listed        []uint64 // the crews of all its revocations, undone ones too
}

func (m *Member) same(other *Member) bool {
	return other != nil && m.Standing == other.Standing && m.Station == other.Station && m.At == other.At &&
		slices.Equal(m.stands, other.stands) && slices.Equal(m.crews, other.crews)
}

// Roster is whom a node believes. It depends on the trusted keys and on which grants the node has, and neither on
// clocks nor on their order. It never changes. A nil Roster is that of a node that trusts no key.
type Roster struct {
	trust    Trust
	members  map[Holder]*Member
	dropped  map[Crew]*Member // the crews that revocations list
	listed   map[Crew]*Member // and those that an undone one did
	upgraded Upgrade
}

// Upgrade is where and when a folder began to ask for grants. The claims that it had by then count without.
type Upgrade struct {
	End floodlight.Cursor
	At  time.Time
}

// NewRoster works one out. grantsBy gives the messages for which Grants holds, of one sender.
func NewRoster(trust Trust, upgraded Upgrade, grantsBy func(Holder) []Post) *Roster {
	if len(trust) == 0 {
		return nil
	}
	var desks []Post
	for key := range trust {
		desks = append(desks, grantsBy(HolderOf(key[:]))...)
	}
	r := &Roster{trust, membersOf(desks, func(p *Post) string { return trust.Name(p.Message.Origin) }), map[Crew]*Member{}, map[Crew]*Member{}, upgraded}
	for key := range trust {
		delete(r.members, HolderOf(key[:]))
	}
	for _, station := range r.Members() {
		if station.Enrols {
			r.addVolunteers(station, grantsBy(station.Holder))
		}
	}
	for _, m := range r.Members() {
		for _, crew := range m.listed {
			r.listed[Crew(crew)] = m
		}
		if m.Role == RoleRevoked && m.Station == (Holder{}) {
			for _, crew := range m.crews {
				r.dropped[Crew(crew)] = m
			}
		}
	}
	return r
}

// addVolunteers leaves out those of whom a desk has spoken. One station's revocation does not undo another's grant.
func (r *Roster) addVolunteers(station *Member, words []Post) {
	words = slices.DeleteFunc(slices.Clone(words), func(p Post) bool { return p.Grant.Role.Enrolled() && p.Grant.Role != RoleVolunteer })
	for holder, m := range membersOf(words, func(*Post) string { return station.As }) {
		if m.Station = station.Holder; station.Last > m.Last {
			m.Last, m.Changed = station.Last, station.Changed
		}
		if station.Role == RoleRevoked { // and its own lists are no more to be believed than its grants
			m.Role, m.At, m.Since, m.stands = RoleRevoked, station.At, station.Since, station.stands
		}
		if had := r.members[holder]; had == nil || had.Station != (Holder{}) && had.Role == RoleRevoked && m.Role != RoleRevoked {
			r.members[holder] = m
		}
	}
}

// membersOf reads the words of issuers that have one rank.
func membersOf(words []Post, issuer func(*Post) string) map[Holder]*Member {
	slices.SortFunc(words, func(a, b Post) int {
		return cmp.Or(cmp.Compare(a.Grant.Edition(), b.Grant.Edition()), cmp.Compare(a.Seq, b.Seq), bytes.Compare(a.Message.ID[:], b.Message.ID[:]))
	})
	all := map[Holder]*Member{}
	for i := range words {
		p, g := &words[i], words[i].Grant
		m := cmp.Or(all[g.Holder], &Member{Holder: g.Holder})
		if all[g.Holder], m.Seq = m, max(m.Seq, p.Seq); p.Cursor >= m.Last {
			m.Last, m.Changed = p.Cursor, p.Arrived
		}
		if m.listed = append(m.listed, g.Crews...); g.Role.Enrolled() {
			m.Enrols, m.stands, m.crews = g.Enrols, nil, nil
		} else {
			m.stands, m.crews = append(m.stands, g.Stands...), append(m.crews, g.Crews...)
		}
		if g.Role == "" {
			continue
		}
		if g.Role != RoleRevoked || m.Role != RoleRevoked || g.Round != m.Round || p.Cursor < m.At {
			m.At, m.Since = p.Cursor, p.Arrived
		}
		m.Standing, m.Round = Standing{g.Role, cmp.Or(p.Name, m.As), issuer(p)}, g.Round
		m.Issuer, m.Grant = HolderOf(p.Message.Origin), p.Message.ID
	}
	maps.DeleteFunc(all, func(_ Holder, m *Member) bool {
		slices.Sort(m.stands)
		slices.Sort(m.crews)
		return m.Role == ""
	})
	return all
}

// Member returns nil if nobody whom the node believes has spoken of the holder.
func (r *Roster) Member(h Holder) *Member {
	if r == nil {
		return nil
	}
	return r.members[h]
}

// Members are in the order of their codes.
func (r *Roster) Members() []*Member {
	if r == nil {
		return nil
	}
	return slices.SortedFunc(maps.Values(r.members), func(a, b *Member) int { return bytes.Compare(a.Holder[:], b.Holder[:]) })
}

// Of is the standing of a node itself, or of a guest of it who speaks as a crew. A node lets only those with its
// crews' sheet do that.
func (r *Roster) Of(key ed25519.PublicKey, guest bool) Standing {
	if r == nil {
		return Standing{}
	}
	own := Standing{Role: RoleNeighbour}
	if office := r.trust.Name(key); office != "" {
		own = Standing{Role: RoleDesk, As: office}
	} else if m := r.members[HolderOf(key)]; m != nil {
		own = m.Standing
	}
	return own.forGuest(guest)
}

func (s Standing) forGuest(guest bool) Standing {
	switch {
	case !guest:
		return s
	case s.Role == RoleDesk || s.Role == RoleStation:
		return Standing{Role: RoleSheet, By: s.As}
	case s.Role == RoleRevoked:
		return Standing{Role: RoleRevoked, By: s.As}
	}
	return Standing{Role: RoleNeighbour}
}

// Standing is that of a helper's message. It is zero for one from before the node's Upgrade, unless more is known.
func (r *Roster) Standing(p *Post) Standing {
	s := r.Of(p.Message.Origin, IsGuest(p.Device))
	if s.Role == RoleNeighbour && p.Cursor < r.upgraded.End && !p.Arrived.After(r.upgraded.At) {
		return Standing{}
	}
	return s
}

// Differences gives the tags of the holders, and the crews, whose calls another roster may fold otherwise.
func (r *Roster) Differences(other *Roster) (tags []uint64) {
	for _, pair := range [][2]*Roster{{r, other}, {other, r}} {
		for _, m := range pair[0].Members() {
			if !m.same(pair[1].Member(m.Holder)) {
				tags = append(append(tags, m.Holder.Tag()), m.crews...)
			}
		}
	}
	slices.Sort(tags)
	return slices.Compact(tags)
}

// Revoked returns the member whose revocation covers a key, or nil.
func (r *Roster) Revoked(key ed25519.PublicKey) *Member {
	if r == nil || len(r.members) == 0 || r.trust.Name(key) != "" {
		return nil
	} else if m := r.members[HolderOf(key)]; m != nil && m.Role == RoleRevoked {
		return m
	}
	return nil
}

// Dropped returns the member whose revocation lists a crew, or nil.
func (r *Roster) Dropped(crew Crew) *Member {
	if r == nil {
		return nil
	}
	return r.dropped[crew]
}

// Listed is like Dropped, but also for a member that has been enrolled again, whose crews then have their jobs back.
func (r *Roster) Listed(crew Crew) *Member { return r.listed[crew] }

// KeysRation is how many calls' keys a desk gives a node in an hour, for claims with no assignment. A sheet's crews share theirs.
func (r *Roster) KeysRation(h Holder) int {
	const volunteers, sheets = 6, 30
	if m := r.Member(h); m != nil && m.Role == RoleVolunteer {
		return volunteers
	}
	return sheets
}

func (m *Member) lists(id floodlight.ID) bool {
	_, found := slices.BinarySearch(m.stands, id.Tag())
	return found
}
