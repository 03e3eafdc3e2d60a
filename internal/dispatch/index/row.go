package index

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"iter"
	"math"
	"slices"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index/tables"
)

var le = binary.LittleEndian

func keyAt(at floodlight.Cursor) tables.Key { return tables.Key{A: uint64(at)} }

// sender is the fingerprint of a key, as a number.
type sender uint64

func senderOf(key ed25519.PublicKey) sender {
	sum := sha256.Sum256(key)
	return sender(binary.BigEndian.Uint64(sum[:]))
}

func (s sender) fingerprint() string {
	return fmt.Sprintf("%04x-%04x-%04x-%04x", uint16(s>>48), uint16(s>>32), uint16(s>>16), uint16(s))
}

// phoneOf stands for a Body.Device.
func phoneOf(device string) uint64 {
	if device == "" {
		return 0
	}
	return uint64(senderOf([]byte(device)))
}

// marks are the yes-or-no facts of a row.
type marks uint16

const (
	shown    marks = 1 << iota // there is a call to show, and not only replies to one
	placed                     // it has a position
	reopened                   // see call.Call
	practice                   // it is marked as part of an exercise
	standIn                    // its first message is missing
	late                       // that came by catch-up
	official                   // a desk, or someone who passes for one, has acted on it
	ownKey                     // it is under the node's key, whose messages are never given up
	moved                      // she has left its position
	coarse                     // that may be further off than coarseMetres
	triaged                    // its danger is a desk's word
)

const coarseMetres = 100

var states = [...]call.State{call.StateOpen, call.StateCancelled, call.StateResolved, call.StateClosed}

// row is all that filters and orders a call, and where its messages are.
type row struct {
	id          floodlight.ID
	changed     floodlight.Cursor // of its last message, and the key of the row
	began       floodlight.Cursor // where the first message about it is
	made, spoke dated             // the message that made it, and its caller's latest
	sender      sender
	phone       uint32 // enough of it to tell one sender's phones apart
	sent        second // by the caller's clock
	arrived     second // of the message that made it, or zero if that is not known
	lat, lon    float32
	// taken is when the last claim lapses, coming the last of going, and saidResolved the last that calls it resolved.
	taken, coming, saidResolved second
	ended                       second
	due, lastDue                second        // when the first and the last of its assignments are overdue, or zero if it has none
	into                        floodlight.ID // the call that it is joined into
	plea                        call.Mark     // of her latest update
	people                      uint16
	danger                      byte // in call.Dangers
	state                       byte // in states
	marks                       marks
	earlier                     []byte // the steps back from place to each other one
}

func (r *row) is(m marks) bool { return r.marks&m != 0 }
func (r *row) open() bool      { return r.state == 0 && r.is(shown) }
func (r *row) hasEnded() bool  { return r.state != 0 && r.is(shown) }
func (r *row) joined() bool    { return r.into != floodlight.ID{} }

func (r *row) mark(m marks, yes bool) {
	if yes {
		r.marks |= m
	}
}

func pending(until, now second) bool { return until > now && call.Pending(until.time(), now.time()) }

func (r *row) untaken(now second) bool { return r.open() && !pending(r.taken, now) }

// metresFrom goes by the last position that the caller gave, even if she has moved. It is infinite if she gave none.
func (r *row) metresFrom(from call.Position) float64 {
	if !r.is(placed) {
		return math.Inf(1)
	}
	metres, _ := from.Toward(call.Position{Lat: float64(r.lat), Lon: float64(r.lon)})
	return metres
}

func (r *row) setPosition(at *call.Position) {
	if at != nil {
		r.lat, r.lon, r.marks = float32(at.Lat), float32(at.Lon), r.marks|placed
	}
}

// placesBack yields those of the call's messages, the last first.
func (r *row) placesBack() iter.Seq[floodlight.Cursor] {
	return func(yield func(floodlight.Cursor) bool) {
		for s, rest := r.changed, r.earlier; yield(s) && len(rest) > 0; {
			s -= floodlight.Cursor(cutNumber(&rest))
		}
	}
}

func (r *row) places() []floodlight.Cursor {
	all := slices.Collect(r.placesBack())
	slices.Reverse(all)
	return all
}

func (r *row) setPlaces(all []floodlight.Cursor) {
	r.began, r.changed = all[0], all[len(all)-1]
	for i := len(all) - 1; i > 0; i-- {
		r.earlier = binary.AppendUvarint(r.earlier, uint64(all[i]-all[i-1]))
	}
}

func cutNumber(from *[]byte) uint64 {
	n, size := binary.Uvarint(*from)
	*from = (*from)[size:]
	return n
}

const fixedRowBytes = 68

func (r *row) encode() []byte {
	b := append(make([]byte, 0, fixedRowBytes+16+len(r.earlier)), r.id[:]...)
	for _, n := range [...]uint64{uint64(r.sender), math.Float64bits(float64(r.made.When)), math.Float64bits(float64(r.spoke.When))} {
		b = le.AppendUint64(b, n)
	}
	for _, n := range [...]uint32{r.phone, uint32(r.sent), math.Float32bits(r.lat), math.Float32bits(r.lon), uint32(r.taken), uint32(r.saidResolved)} {
		b = le.AppendUint32(b, n)
	}
	b = le.AppendUint16(append(b, r.state, r.danger), uint16(r.marks))
	for _, at := range [...]floodlight.Cursor{r.began, r.made.At, r.spoke.At} {
		b = binary.AppendUvarint(b, uint64(r.changed-at))
	}
	for _, n := range [...]uint64{uint64(r.due), uint64(r.lastDue), le.Uint64(r.into[:]), le.Uint64(r.into[8:]), uint64(r.plea), uint64(r.people), uint64(r.coming), uint64(r.ended), uint64(r.arrived)} {
		b = binary.AppendUvarint(b, n)
	}
	return append(b, r.earlier...)
}

// decode keeps a part of encoded.
func (r *row) decode(key tables.Key, encoded []byte) {
	b, rest := (*[fixedRowBytes]byte)(encoded), encoded[fixedRowBytes:]
	r.changed, r.id, r.sender = floodlight.Cursor(key.A), floodlight.ID(b[:]), sender(le.Uint64(b[16:]))
	r.made.When, r.spoke.When = date(math.Float64frombits(le.Uint64(b[24:]))), date(math.Float64frombits(le.Uint64(b[32:])))
	r.phone, r.sent = le.Uint32(b[40:]), second(le.Uint32(b[44:]))
	r.lat, r.lon = math.Float32frombits(le.Uint32(b[48:])), math.Float32frombits(le.Uint32(b[52:]))
	r.taken, r.saidResolved, r.state, r.danger, r.marks = second(le.Uint32(b[56:])), second(le.Uint32(b[60:])), b[64], b[65], marks(le.Uint16(b[66:]))
	r.began = r.changed - floodlight.Cursor(cutNumber(&rest))
	r.made.At = r.changed - floodlight.Cursor(cutNumber(&rest))
	r.spoke.At = r.changed - floodlight.Cursor(cutNumber(&rest))
	r.due, r.lastDue = second(cutNumber(&rest)), second(cutNumber(&rest))
	le.PutUint64(r.into[:], cutNumber(&rest))
	le.PutUint64(r.into[8:], cutNumber(&rest))
	r.plea, r.people = call.Mark(cutNumber(&rest)), uint16(cutNumber(&rest))
	r.coming, r.ended, r.arrived = second(cutNumber(&rest)), second(cutNumber(&rest)), second(cutNumber(&rest))
	r.earlier = rest
}

func (r *row) clone() row {
	c := *r
	c.earlier = slices.Clone(r.earlier)
	return c
}
