package call

import (
	"crypto/ed25519"
	"slices"
)

// believes reports whether a helper's claim may keep the call from others. A desk that gives a neighbour the call vouches for it there.
func (t *thread) believes(claim *word) bool {
	switch t.Roster.Standing(claim.Post).Role {
	case RoleRevoked:
		return claim.Act != OnMyWay && slices.ContainsFunc(claim.ids, t.Roster.Revoked(claim.Message.Origin).lists)
	case RoleNeighbour:
		return slices.ContainsFunc(t.register(topicOf(Assign, claim.Speaker())), func(w *word) bool { return w.Act == Assign })
	}
	return true
}

// mayBeForged reports whether whoever has a revoked station could have written its guest's end. Only a desk's
// revocation counts for that, or any station could reopen the calls of any shelter.
func (t *thread) mayBeForged(end *word) bool {
	if !IsGuest(t.caller.device) || t.first.opensTo(end.Proof) {
		return false
	}
	m := t.Roster.Revoked(end.Message.Origin)
	return m != nil && m.Station == Holder{} && !slices.ContainsFunc(end.ids, m.lists)
}

// dropped returns the member whose revocation has ended a crew's job, or nil.
func (t *thread) dropped(crew Crew) *Member {
	if m := t.Roster.Dropped(crew); m != nil || t.Roster == nil {
		return m
	}
	for _, said := range t.voices {
		if m := t.Roster.Revoked(said[0].Message.Origin); m != nil && said[0].Speaker() == crew {
			return m
		}
	}
	return nil
}

func (t *thread) judged() (all map[Crew]bool) {
	if t.Roster == nil {
		return nil
	}
	for _, w := range slices.Backward(t.words) {
		var doubted bool
		switch hers := t.byCaller(w); {
		case hers && (w.Act == Cancel || w.Act == Resolved) && t.mayBeForged(w):
			doubted = true
		case !hers && w.Act.Claims() && w.Verified == "" && t.Roster.Standing(w.Post).Role != "":
			doubted = !t.believes(w)
		default:
			continue
		}
		if all == nil {
			all = map[Crew]bool{}
		}
		all[w.Speaker()] = doubted
	}
	return all
}

// noteReturned names a revoked member that had the call, unless it is named already.
func (c *Call) noteReturned(m *Member) {
	if c.State == StateOpen && !slices.Contains(c.Returned, m) {
		c.Returned = append(c.Returned, m)
	}
}

// countedUntil reports whether a helper had a claim on the call when the node heard of its revocation. What it has said
// since raises no alarm, or a thief could keep one sounding.
func (t *thread) countedUntil(m *Member, by author) bool {
	i := slices.IndexFunc(t.voices[by], func(w *word) bool { return w.Cursor < m.At })
	return i >= 0 && t.voices[by][i].Act.Claims() && LapseOf(t.voices[by][i].Entry()).After(m.Since)
}

// RestsOnRoster reports whether a message can change how its call stands by whose key it is under.
func (b *Body) RestsOnRoster() bool { return b.Act.Claims() || b.Act == Cancel }

// Finishes reports whether it is a helper's word that the call is resolved, which counts now.
func (r *Reply) Finishes() bool { return r.Act != OnMyWay && !r.Lapses.IsZero() && !r.Unheeded }

// MayEnrol lists the roles that the node can give, the usual one first.
func (r Reader) MayEnrol() []Role {
	if r.Trust.Name(r.Identity) != "" {
		return []Role{RoleCrew, RoleVolunteer, RoleStation}
	} else if m := r.Roster.Member(HolderOf(r.Identity)); m != nil && m.Role == RoleStation && m.Enrols {
		return []Role{RoleVolunteer}
	}
	return nil
}

// Issues reports whether a key's grants can change the roster.
func (r Reader) Issues(key ed25519.PublicKey) bool {
	m := r.Roster.Member(HolderOf(key))
	return r.Trust.Name(key) != "" || m != nil && m.Enrols
}
