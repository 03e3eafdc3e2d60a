package index

import (
	"crypto/ed25519"
	"maps"
	"slices"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
)

// ReceiptWatch notes the receipts for a node's own calls before its folder gives them up. It keeps no tables, so it
// suits a node whose calls nobody may be reading. One goroutine may use it.
type ReceiptWatch struct {
	index *Index
	trust call.Trust
	keys  []ed25519.PublicKey // the node's
	next  floodlight.Cursor
	pleas map[call.Mark]bool // the node's own
}

// WatchReceipts makes a watch that has read nothing.
func (x *Index) WatchReceipts() *ReceiptWatch { return &ReceiptWatch{index: x} }

// Look reads on through a page of history, and reports whether there is more. It reads nothing while the folder is
// far from full.
func (w *ReceiptWatch) Look() (more bool) {
	status := w.index.source.Status()
	if status.GivenUp == 0 && !status.DiskFull && (status.DiskLimit == 0 || status.DiskBytes < status.DiskLimit/4) {
		return false
	}
	reader := w.index.Reader(status)
	if len(reader.Trust) == 0 {
		return false
	} else if !maps.Equal(reader.Trust, w.trust) {
		w.trust, w.next, w.pleas = reader.Trust, floodlight.Start, map[call.Mark]bool{}
	}
	w.keys = append(slices.Clip(status.Former), status.Identity)
	page, err := w.index.source.History(w.next, floodlight.MaxPage)
	if err != nil { // and the next look tries again
		return false
	}
	for _, e := range page.Entries {
		if w.signsAs(e.Origin) || reader.Trust.Name(e.Origin) != "" {
			w.take(reader.Post(e))
		}
	}
	w.next = page.Next
	return len(page.Entries) == floodlight.MaxPage
}

func (w *ReceiptWatch) signsAs(key ed25519.PublicKey) bool {
	return slices.ContainsFunc(w.keys, func(own ed25519.PublicKey) bool { return slices.Equal(own, key) })
}

func (w *ReceiptWatch) take(p call.Post) {
	id, about := call.About(p.Message, p.Body)
	switch {
	case about && w.signsAs(p.Message.Origin) && (id == p.Message.ID || p.Act == call.Update):
		w.pleas[call.MarkOf(p.Message.ID)] = true
	case p.Act == call.Here && p.Call == call.NoCall && p.Device == "" && p.Verified != "":
		for mark := range p.Got.All() {
			if w.pleas[mark] {
				w.index.shown.with(mark, []sender{senderOf(p.Message.Origin)})
			}
		}
	}
}
