package index

import (
	"cmp"
	"crypto/ed25519"
	"slices"

	"floodlight.example/floodlight/internal/dispatch/call"
)

// Dir is for small files that no backup needs. It is empty if the index stays in memory, and may not have been made yet.
func (x *Index) Dir() string { return x.room.dir }

// SignOns returns a phone's latest sign-on under each of the node's keys, the latest first. It is empty if the node has had only one.
// A copy of the folder may run the same program, so that has only what its own folder saved, under a key that no copy has.
func (v *View) SignOns(device string) (all []call.Post) {
	if len(v.Reader().Former) == 0 || !call.IsGuest(device) && v.status.Succeeded == nil {
		return nil
	}
	for i, key := range v.Reader().Keys() {
		crew, held := v.Crew(call.CrewOf(key, device), 0)
		succeeded := !crew.Late && slices.ContainsFunc(v.status.Succeeded, func(own ed25519.PublicKey) bool { return own.Equal(key) })
		if held && (i == 0 || succeeded || call.IsGuest(device)) {
			all = append(all, crew.Post)
		}
	}
	slices.SortStableFunc(all, func(a, b call.Post) int { return cmp.Compare(b.Order(), a.Order()) })
	return all
}

// OwnCrew is the crew that one of the node's phones is listed as.
func (v *View) OwnCrew(device string) call.Crew {
	if all := v.SignOns(device); all != nil {
		return all[0].Speaker()
	}
	return call.CrewOf(v.Reader().Identity, device)
}
