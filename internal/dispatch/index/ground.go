package index

import (
	"math"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index/tables"
)

const (
	// PartDegrees is the side of a Part. A caller who hides her place gives the middle of one.
	PartDegrees = 0.01
	partWithinM = 1000
	// mostPartsRead bounds the look for them.
	mostPartsRead = 20_000
)

// Part is a square of the map, with when the latest message from there was sent.
type Part struct {
	Middle call.Position
	Heard  time.Time
}

// fileGround keeps, for each Part, the latest message that came from there live and the latest that came late.
// A call that a guest or a desk has made may be about a place where no node is.
func fileGround(tx *tables.Tx, p *call.Post) {
	calls := (p.Act == "" && p.Message.Kind == floodlight.KindSOS || p.Act == call.Update) && !p.ForOther && !call.IsGuest(p.Device) && !p.Own && p.Verified == ""
	if p.At == nil || p.WithinM > partWithinM || !calls && p.Act != call.Here && p.Act != call.SignOn {
		return
	}
	d := newDated(p.Entry())
	key := tables.Key{A: uint64(math.Round((p.At.Lat+90)/PartDegrees))<<32 | uint64(math.Round((p.At.Lon+180)/PartDegrees))}
	if p.Late {
		key.B = 1
	}
	had := tx.Get(groundTable, key)
	if d.When > 0 && (had == nil || p.Late && decodeDated(had).When < d.When || !p.Late && decodeDated(had).At < d.At) {
		tx.Put(groundTable, key, d.encode())
	}
}

// Ground returns the parts that have been heard from since a time.
func (v *View) Ground(since time.Time) (all []Part) {
	left := mostPartsRead
	for key, value := range v.tx.From(groundTable, tables.Key{}) {
		degrees := func(steps uint32, from float64) float64 {
			return (float64(steps) - from/PartDegrees) / (1 / PartDegrees)
		}
		part := Part{call.Position{Lat: degrees(uint32(key.A>>32), 90), Lon: degrees(uint32(key.A), 180)}, v.heard(decodeDated(value))}
		switch last := len(all) - 1; {
		case part.Heard.Before(since):
		case last < 0 || all[last].Middle != part.Middle:
			all = append(all, part)
		case part.Heard.After(all[last].Heard):
			all[last] = part
		}
		if left--; left == 0 {
			break
		}
	}
	return all
}
