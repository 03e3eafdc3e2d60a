package inbox

const mostRivals = 16

// rivals are the earlier hand-overs for which the same receipt was shown as for the latest. The application may hold the
// receipt of any: the network can deliver a request that it gave up after the one with which it tried again.
type rivals struct {
	of    Receipt // the latest
	marks []Mark
}

func (r *rivals) note(last, next Mark) {
	again := next.Shown == last.Shown && next.Shown != Receipt{}
	if !again || r.of != last.Receipt {
		r.marks = nil
	}
	if r.of = next.Receipt; again {
		r.marks = append(r.marks[max(len(r.marks)-mostRivals+1, 0):], last)
	}
}

// markFor returns the latest mark as it is for whoever shows a receipt.
func (r *rivals) markFor(shown Receipt, latest Mark) Mark {
	for _, rival := range r.marks {
		if rival.Receipt == shown && r.of == latest.Receipt {
			latest.Shown, latest.ShownCursor = shown, rival.Cursor
		}
	}
	return latest
}
