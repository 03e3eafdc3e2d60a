package flow

import (
	"time"

	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/internal/support/mark"
)

// The two ends of a link agree on whether it is thin. The tree then tells every node how many phones lie beyond such
// links, since those get none of its status.

// cutOffSpacing is the least time between two such words on a link.
const cutOffSpacing = 5 * time.Second

// thinness is one link's part in that.
type thinness struct {
	toldThinness            link.Thinness
	theirCutOff, toldCutOff uint32
	cutOffAt                time.Duration
}

// MarkThin takes the operator's word on a new link.
func (f *Flow) MarkThin(s link.Slot) {
	f.Queue.Path(s).Marked = true
	f.reviewThinness(s)
}

func (f *Flow) hearThinness(s link.Slot, theirs link.Thinness) {
	f.Queue.Path(s).TheirThinness = min(theirs, link.ThinByMark)
	f.reviewThinness(s)
}

func (f *Flow) reviewThinness(s link.Slot) {
	l, path := &f.slots[s], f.Queue.Path(s)
	if own := path.OwnThinness(); own != l.toldThinness {
		l.toldThinness = own
		f.Queue.Control(s, wire.TypeFlow, []byte{byte(wire.FlowThin), byte(own)})
	}
	thin := path.Thin() && mark.On("thin-paths")
	if thin == f.Queue.Thin().Has(s) {
		return
	}
	f.Queue.SetThin(s, thin)
	if f.Tree.SetThin(f.Queue.Thin()); thin {
		f.Puller.Lost(s) // the search finds its SOS again
	}
	f.catchUp.SearchAgain(link.Only(s))
}

// OnCutOff takes a neighbour's count.
func (f *Flow) OnCutOff(s link.Slot, payload []byte) (err error) {
	f.slots[s].theirCutOff, err = wire.ParseCutOff(payload)
	return err
}

// CutOff is about how many phones of the cluster only thin links lead to.
func (f *Flow) CutOff() uint32 { return f.cutOffBy(f.Tree.Branches()) }

func (f *Flow) cutOffBy(branches link.Set) (phones uint32) {
	for s := range branches.All() {
		if f.Queue.Thin().Has(s) {
			phones += f.Tree.Beyond(s)
		} else {
			phones += f.slots[s].theirCutOff
		}
	}
	return min(phones, uint32(f.Tree.Phones()))
}

// tellCutOff passes on a count that has changed by a sixteenth.
func (f *Flow) tellCutOff() {
	branches := f.Tree.Branches()
	for s := range (branches &^ f.Queue.Thin()).All() {
		l, phones := &f.slots[s], f.cutOffBy(branches&^link.Only(s))
		if most := max(phones, l.toldCutOff); most-min(phones, l.toldCutOff) > most/16 && f.Now >= l.cutOffAt {
			l.toldCutOff, l.cutOffAt = phones, f.Now+cutOffSpacing
			f.Queue.Control(s, wire.TypeFlow, wire.AppendCutOff(nil, phones))
		}
	}
}
