package index

import (
	"time"

	"floodlight.example/floodlight"
)

// TrustedAhead returns the trusted keys whose clocks are ahead of the node's, by the latest page of live messages from a place on.
func (x *Index) TrustedAhead(from floodlight.Cursor) (keys []string, err error) {
	trust, seen := (*x.trust.Load())(), map[string]bool{}
	if len(trust) == 0 {
		return nil, nil
	}
	page, err := x.source.Newest(floodlight.End, floodlight.MaxPage)
	for _, e := range page.Entries {
		if key := string(e.Origin); e.At >= from && !e.Late && !e.Arrived.IsZero() && !seen[key] && trust.Name(e.Origin) != "" {
			if seen[key] = true; e.Sent.Sub(e.Arrived) > leastLag*time.Second {
				keys = append(keys, key)
			}
		}
	}
	return keys, err
}

// HasOwnOpen reports whether a call that the node has made is open.
func (v *View) HasOwnOpen() bool {
	for r := range rowsFrom(v.tx, 0) {
		if r.is(ownKey) && r.open() {
			return true
		}
	}
	return false
}
