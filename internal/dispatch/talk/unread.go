package talk

import (
	"slices"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
)

// TakesPart reports whether a node may have threads: it trusts some desk, and is a desk, a station or a crew.
func TakesPart(x *index.Index, status floodlight.Status, isStation func() bool) bool {
	trust := x.Reader(status).Trust
	return len(trust) > 0 && (trust.Name(status.Identity) != "" || isStation() || x.County().Helps)
}

// Unread returns the lines that wait for somebody at this node, as calls that have only just been made. A full node
// keeps them as it does those. A stranger's count as the least grave. It also returns the receipts of the read lines
// that the node still has, which would otherwise be unread again if they outlasted those.
func Unread(v *index.View) (all []index.Brief) {
	r := NewReader(v, "")
	parties := v.PartiesAt(r.self.Node, mostAtANode)
	if r.desk {
		parties = r.parties()
	}
	for _, p := range parties {
		danger := call.Usual
		if r.desk && !r.standing(p).Believed() {
			danger = call.Minor
		}
		receipts := map[floodlight.Cursor]bool{}
		for _, t := range v.Texts(p, Window) {
			if t.FromDesk == r.desk && p.Node != r.self.Node {
				continue
			}
			if read, at := v.SaidAt(p, !t.FromDesk, call.SayRead, t.Mark); read.IsZero() {
				all = append(all, index.Brief{Danger: danger, Sender: p.Node.Tag(), Sent: v.Now(), Places: r.placesOf(p, t)})
			} else if !receipts[at] { // they take their turns together, and so hold back no sender's lines
				receipts[at], all = true, append(all, index.Brief{Danger: danger, Sent: v.Now(), Places: []floodlight.Cursor{at}})
			}
		}
	}
	return all
}

// placesOf gives a text's place, and that of its key if the node was given that by another word.
func (r *Reader) placesOf(p call.Party, t index.Text) []floodlight.Cursor {
	places := []floodlight.Cursor{t.At}
	for _, at := range r.v.KeyGiven(p, t.Key, r.self.Node) {
		if giver, held := r.v.PostAt(at); held && giver.Kind == call.SayKey {
			places = append(places, at)
		}
	}
	slices.Sort(places)
	return places
}
