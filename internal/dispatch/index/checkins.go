package index

import (
	"slices"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index/tables"
)

// CheckIn says that somebody is safe.
type CheckIn struct {
	call.Post
	Age time.Duration
}

// CheckIns returns the latest of those whose name fits this one, and whether there are more.
func (v *View) CheckIns(name string, most int) (found []CheckIn, more bool) {
	sought := plainName(name)
	if len(sought) == 0 {
		return nil, false
	}
	var all []dated
	for _, value := range v.tx.From(checkInTable, tables.Key{}) {
		if namesFit(sought, value[datedBytes:]) {
			all = append(all, decodeDated(value))
		}
	}
	slices.SortFunc(all, v.progress.Clock.latestFirst)
	for _, d := range all {
		p, held := v.post(d.At)
		if !held || v.Struck(&p) || slices.ContainsFunc(found, func(c CheckIn) bool { return c.Message.ID == p.Message.ID }) {
			continue
		}
		if len(found) == most {
			return found, true
		}
		found = append(found, CheckIn{p, v.age(d.At, v.progress.Clock.date(d))})
	}
	return found, false
}

// CheckIn returns the one with an id, struck or not.
func (v *View) CheckIn(id floodlight.ID) (call.Post, bool) {
	for key := range v.tx.Under(checkInTable, id.Tag()) {
		if p, held := v.post(floodlight.Cursor(key.B)); held && p.Message.ID == id {
			return p, true
		}
	}
	return call.Post{}, false
}
