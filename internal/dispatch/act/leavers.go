package act

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
)

const (
	leaversFile = "signed-off"
	mostLeavers = 200
	// leaversPause lets many messages share one look.
	leaversPause = time.Second
)

// leavers are the node's crews that have signed off while a claim of theirs could still count. A restored
// node may have had yet to get that claim back, and any node an assignment.
type leavers struct {
	sync.Mutex
	devices []string
	until   time.Time // zero while nothing watches them
	// answered has the place of the word for which each duty was last given up, so that none is answered twice.
	answered sync.Map
}

// resumeLeavers goes on after a restart.
func (w *Writer) resumeLeavers() {
	if devices := kept[string](w, leaversFile); len(devices) > 0 {
		w.leavers.Lock()
		defer w.leavers.Unlock()
		w.addLeavers(devices...)
	}
}

func (w *Writer) noteLeaver(device string) {
	w.leavers.Lock()
	defer w.leavers.Unlock()
	w.addLeavers(device)
	keep(w, leaversFile, w.leavers.devices)
}

// addLeavers needs their lock.
func (w *Writer) addLeavers(devices ...string) {
	l := &w.leavers
	if l.until.IsZero() {
		go w.watchLeavers()
	}
	l.until = time.Now().Add(call.ClaimTime)
	all := slices.Concat(slices.DeleteFunc(slices.Clone(l.devices), func(device string) bool { return slices.Contains(devices, device) }), devices)
	l.devices = all[max(len(all)-mostLeavers, 0):]
}

// watchLeavers ends with the node, or once their claims have lapsed.
func (w *Writer) watchLeavers() {
	ctx := context.Background()
	for seen := floodlight.Start; w.node.Wait(ctx, seen) == nil && w.watchesLeavers(); time.Sleep(leaversPause) {
		end := w.node.Status().End
		switch err := w.TurnBackLeavers(ctx); {
		case err == nil:
			seen = end
		case errors.Is(err, floodlight.ErrClosed):
			return
		}
	}
}

func (w *Writer) watchesLeavers() bool {
	l := &w.leavers
	l.Lock()
	defer l.Unlock()
	if time.Now().Before(l.until) {
		return true
	}
	l.answered.Clear()
	l.devices, l.until = nil, time.Time{}
	keep(w, leaversFile, l.devices)
	return false
}

// TurnBackLeavers gives up the jobs that have reached the node since their crews signed off. The Writer calls it as history grows.
func (w *Writer) TurnBackLeavers(ctx context.Context) (err error) {
	l := &w.leavers
	l.Lock()
	devices := l.devices
	l.Unlock()
	for _, device := range devices {
		var off index.Crew
		var news map[duty]floodlight.Cursor
		who := call.Speaker{Devices: []string{device}}
		if err := w.index.ReadAll(ctx, func(v *index.View) {
			news = map[duty]floodlight.Cursor{}
			if off, _ = v.Crew(v.OwnCrew(device), 0); off.Off {
				for _, d := range duties(v, who) {
					news[d] = cameSince(&off.Post, d.crew, v.Posts(d.call))
				}
			}
		}); err != nil {
			return err
		}
		for d, at := range news {
			if last, _ := l.answered.Load(d); at == 0 || last == at {
				continue
			}
			failed := w.giveUp(ctx, who, off.Name, d)
			if err = errors.Join(err, failed); failed == nil {
				l.answered.Store(d, at)
			}
		}
	}
	return err
}

// cameSince is the place of a call's latest word by or to a crew, if its signing off could not answer that. Otherwise it is zero.
func cameSince(off *call.Post, crew call.Crew, posts []call.Post) (at floodlight.Cursor) {
	for _, p := range posts {
		switch own, since := p.Speaker() == crew, p.Cursor > off.Cursor; {
		case own && p.Act.Claims() && (since && !p.Late || p.Order() > off.Order()): // it has set out again
			return 0
		case !since:
		case own && p.Act == call.Withdraw && !p.Late:
			at = 0
		case own && p.Act.Claims(), p.Act == call.Assign && p.Crew == crew && p.Verified != "":
			at = p.Cursor
		}
	}
	return at
}
