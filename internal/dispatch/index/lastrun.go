package index

import (
	"slices"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/skew"
)

// LastRunWatch finds out whether a slow clock was set while the node was stopped. That shows when a sender whose dates
// were ahead of it, as most were, is heard again and no longer is. One goroutine may use it.
type LastRunWatch struct {
	index     *Index
	end, next floodlight.Cursor    // of that run, and what is to be read
	last      time.Time            // the latest arrival in that run
	leads     map[sender]skew.Lead // nil until it has been read
	left      int
}

// WatchLastRun makes a watch that has read nothing.
func (x *Index) WatchLastRun() *LastRunWatch {
	return &LastRunWatch{index: x, next: x.began, left: mostWitnesses}
}

// Look reads all that is new, and reports whether there is no more to find out.
func (w *LastRunWatch) Look() (done bool) {
	x := w.index
	if x.clock.follow(x.options.Now) != nil || w.leads == nil && w.readRun() != nil {
		return false
	}
	for len(w.leads) > 0 && w.left > 0 {
		page, err := x.source.History(w.next, floodlight.MaxPage)
		if err != nil || len(page.Entries) == 0 {
			return false
		}
		for _, e := range page.Entries {
			was, witness := w.leads[senderOf(e.Origin)]
			if lead := skew.Of(e); witness && skew.Live(e) && lead.Is(0) {
				return w.shift(time.Duration(was-lead)) == nil
			}
		}
		w.next, w.left = page.Next, w.left-len(page.Entries)
	}
	return true
}

// readRun takes the latest run in which others were heard live.
func (w *LastRunWatch) readRun() error {
	source := w.index.source
	page, err := source.Newest(w.index.began, floodlight.MaxPage)
	if err != nil {
		return err
	}
	own := source.Status().Identity
	live := func(e floodlight.Entry) bool { return skew.Live(e) && !e.Origin.Equal(own) }
	all := map[sender]skew.Lead{}
	if i := slices.IndexFunc(page.Entries, live); i >= 0 {
		run := source.Bookmark(page.Entries[i].Next)
		for _, e := range slices.Backward(page.Entries) {
			if !w.index.clock.sameRun(run, e) || e.Arrived.IsZero() {
				continue
			}
			if w.end, w.last = e.Next, e.Arrived; live(e) {
				all[senderOf(e.Origin)] = skew.Of(e)
			}
		}
	}
	w.leads = map[sender]skew.Lead{}
	for from, lead := range all {
		alike := 0
		for _, other := range all {
			if other.Is(time.Duration(lead)) {
				alike++
			}
		}
		if time.Duration(lead) > 2*skew.Slack && 2*alike > len(all) {
			w.leads[from] = lead
		}
	}
	return nil
}

// shift does nothing if the clock has not moved by as much between the runs. It was then the sender's that was set.
func (w *LastRunWatch) shift(by time.Duration) error {
	x := w.index
	page, err := x.source.History(w.end, 1)
	if err != nil || len(page.Entries) == 0 || w.last.Add(by).Sub(page.Entries[0].Arrived) > skew.Slack {
		return err
	}
	if err = x.clock.shiftEarlier(floodlight.ClockStep{At: w.end, By: by}, x.Now()); err == nil {
		go x.followSteps()
	}
	return err
}
