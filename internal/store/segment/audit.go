package segment

import (
	"cmp"
	"slices"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/ledger"
	"floodlight.example/floodlight/internal/store/vfs"
)

// Findings is how a segment's files differ from what the ledger says of them.
type Findings struct {
	Lost    []message.Key   // that some file should have, and none has
	Sound   map[uint64]bool // numbers of messages that were read
	Lacking format.Shelves  // that lack a message which they should have
	Mended  []File          // new copies, in the place of those that lacked a message which another file has
	NoRoom  bool            // for some such copy
	Orders  []Stored        // the messages that have a file each
}

// Audit reads all of a segment. layer is the one that has its keys.
func (r *Reader) Audit(s Sealing, layer ledger.Layer) (Findings, error) {
	expected, err := expect(s, layer)
	if err != nil {
		return Findings{}, err
	}
	f, mends := Findings{Sound: map[uint64]bool{}}, format.Shelves(0)
	var badOrders []uint64
	for m, in := range r.Messages(s.Files, s.Summary.To) {
		lacks := expected[m.Message.Key] &^ in
		if mends |= lacks; lacks.Has(format.Order) {
			badOrders = append(badOrders, m.Number)
		}
		if expected[m.Message.Key].Has(format.Order) {
			f.Orders = append(f.Orders, m)
		}
		f.Sound[m.Number] = m.InHistory()
		delete(expected, m.Message.Key)
	}
	f.Lacking = mends
	for key, shelves := range expected {
		if f.Lost, f.Lacking = append(f.Lost, key), f.Lacking|shelves; len(r.Dead) > 0 { // which may yet give it
			mends &^= shelves
		}
	}
	slices.SortFunc(f.Lost, message.Key.Compare)
	for shelf := range format.Log {
		if mends.Has(shelf) && r.Err == nil {
			r.mend(s, shelf, 0, &f)
		}
	}
	for _, number := range badOrders {
		if r.Err == nil {
			r.mend(s, format.Order, number, &f)
		}
	}
	return f, r.Err
}

// CheckCopies reports whether a segment's copies give as many messages as were meant for them, or the first that does not.
func (r *Reader) CheckCopies(s Sealing) (short File, whole bool) {
	for _, f := range s.Files {
		if f.Shelf >= format.Log && f.Shelf != format.Order {
			continue
		}
		lacking := s.meantFor(f.Shelf)
		for record := range r.Records(f, 0) {
			if record.InHistory() && s.Summary.Has(record.Number) { // a crash may have left more
				lacking--
			}
		}
		if lacking > 0 {
			return f, false
		}
	}
	return File{}, true
}

func (s Sealing) meantFor(shelf format.Shelf) int32 {
	if shelf == format.Order {
		return 1
	}
	return s.Summary.MeantFor(shelf)
}

// Renew makes a copy again from other files, if those have all of its messages. The caller must sync the folder.
func (r *Reader) Renew(s Sealing, old format.Name) (File, error) {
	w, lacking := NewWriter(r.Folder, format.Name{Shelf: old.Shelf, Start: s.Start, Segment: old.Segment, Extra: old.Extra}), s.meantFor(old.Shelf)
	for record := range r.merged(s.Files, s.Summary.To) {
		if !record.Flags.Copies().Has(old.Shelf) && record.Number != old.Extra {
			continue
		}
		if w.Add(record); record.InHistory() {
			lacking--
		}
	}
	if lacking > 0 && r.Err == nil {
		return w.Finish(format.ErrDamaged)
	}
	return w.Finish(r.Err)
}

// expect gives the shelves that should have each message.
func expect(s Sealing, layer ledger.Layer) (map[message.Key]format.Shelves, error) {
	numbers, orders, layers := map[uint64]uint64{}, map[uint64]bool{}, []ledger.Layer{layer}
	for _, f := range s.Files {
		orders[f.Extra] = orders[f.Extra] || f.Shelf == format.Order
	}
	err := ledger.Scan(layers, ledger.IDs, func(e ledger.Entry) bool {
		if number := IDValue(e.Value).Number(); e.Present && s.Summary.Has(number) {
			numbers[e.Key.Tag] = number
		}
		return true
	})
	has, expected := ShelvesOf(s.Files), map[message.Key]format.Shelves{}
	return expected, cmp.Or(err, ledger.Scan(layers, ledger.Keys, func(e ledger.Entry) bool {
		number, here := numbers[e.Key.Tag]
		if its, twin := KeyValue(e.Value).Twin(); twin {
			number, here = its, s.Summary.Has(its)
		}
		shelves := KeyValue(e.Value).Copies() | 1<<format.Log
		if shelves.Has(format.Own) {
			shelves |= 1 << format.Spare
		}
		if orders[number] {
			shelves |= 1 << format.Order
		}
		if here && e.Present && shelves&has != 0 {
			expected[e.Key] = shelves & has
		}
		return true
	}))
}

// mend adds a new file for a shelf to the findings. If that fails, the next audit tries again.
func (r *Reader) mend(s Sealing, shelf format.Shelf, order uint64, f *Findings) {
	again := Reader{Folder: r.Folder, Tries: r.Tries, Dead: r.Dead}
	w := NewWriter(r.Folder, format.Name{Shelf: shelf, Start: s.Start, Segment: s.Summary.Segment, Extra: order})
	for m := range again.Messages(s.Files, s.Summary.To) {
		if format.Shelves(1<<shelf).Hold(m.Flags.Copies()) || m.Number == order {
			w.Add(m.Record)
		}
	}
	file, err := w.Finish(again.Err)
	if err != nil {
		f.NoRoom = f.NoRoom || vfs.IsFull(err)
	} else if r.Folder.Sync() == nil { // or else a later start takes one of the two for foreign
		f.Mended = append(f.Mended, file)
	}
}
