package index

import (
	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/skew"
)

// Ahead returns the trusted keys whose clocks are ahead of the node's, by the latest page of live messages from a place on.
// With crowd, the empty key stands for most of all senders.
func (x *Index) Ahead(from floodlight.Cursor, crowd bool) (keys []string, err error) {
	trust, seen, ahead := (*x.trust.Load())(), map[string]bool{}, 0
	if len(trust) == 0 && !crowd {
		return nil, nil
	}
	own := x.source.Status().Identity
	page, err := x.source.Newest(floodlight.End, floodlight.MaxPage)
	for _, e := range page.Entries {
		key := string(e.Origin)
		if e.At < from || !skew.Live(e) || seen[key] || e.Origin.Equal(own) {
			continue
		}
		if seen[key] = true; skew.Of(e).Ahead() {
			if ahead++; trust.Name(e.Origin) != "" {
				keys = append(keys, key)
			}
		}
	}
	if crowd && 2*ahead > len(seen) {
		keys = append(keys, "")
	}
	return keys, err
}

// HasOwnOpen reports whether a call that the node has made is open.
func (v *View) HasOwnOpen() bool {
	for r := range openRows(v.tx) {
		if r.is(ownKey) {
			return true
		}
	}
	return false
}
