package checkins_test

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/checkins"
	"floodlight.example/floodlight/radio"
	"floodlight.example/floodlight/radio/inproc"
)

// thinRadio brings 250 bytes a second, on links that its operator has marked.
type thinRadio struct {
	radio.Radio
	queue chan radio.Event
	work  sync.WaitGroup
}

func (r *thinRadio) Start(deliver func([]radio.Event)) error {
	r.queue = make(chan radio.Event, 1<<14)
	r.work.Go(func() {
		for e := range r.queue {
			time.Sleep(time.Duration(len(e.Frame)) * time.Second / 250)
			deliver([]radio.Event{e})
		}
	})
	return r.Radio.Start(func(events []radio.Event) {
		for _, e := range events {
			e.Frame, e.Beacon, e.Sightings, e.Thin = bytes.Clone(e.Frame), bytes.Clone(e.Beacon), slices.Clone(e.Sightings), e.Kind == radio.Up
			r.queue <- e
		}
	})
}

func (r *thinRadio) Stop() error {
	err := r.Radio.Stop()
	close(r.queue)
	r.work.Wait()
	return err
}

type site struct {
	*floodlight.Node
	t    *testing.T
	stop func()
}

func open(t *testing.T, air *inproc.Air, addr radio.Addr, dir string) site {
	air.SetRange(1, 2, true)
	node, err := floodlight.Open(floodlight.Config{Dir: dir, Radio: &thinRadio{Radio: air.NewRadio(inproc.DefaultLimits(addr))}})
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	var passing sync.WaitGroup
	passing.Go(func() { checkins.Pass(ctx, node, dir) })
	return site{node, t, func() { cancel(); passing.Wait(); _ = node.Close() }}
}

func (s site) send(kind floodlight.Kind, body []byte) {
	if _, err := s.Send(s.t.Context(), kind, body, ""); err != nil {
		s.t.Fatal(err)
	}
}

func (s site) checkIn(people int) {
	for i := range people {
		s.send(floodlight.KindStatus, fmt.Appendf(nil, `Safe%c{"floodlight":1,"safe":true,"name":"Resident %d"}`, call.TrailerMark, i))
		s.send(floodlight.KindStatus, []byte("The road is clear"))
	}
}

func (s site) wantHeld(messages int, what string) {
	s.t.Helper()
	if held := s.Status().Messages; held != messages {
		s.t.Errorf("%s: it has %d messages, and not %d", what, held, messages)
	}
}

func TestCheckInsCrossAThinLineBehindSOSAndOtherStatusDoesNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var air inproc.Air
		shelter, desk := open(t, &air, 1, t.TempDir()), open(t, &air, 2, t.TempDir())
		defer shelter.stop()
		defer desk.stop()
		time.Sleep(time.Minute)
		shelter.checkIn(60)
		for range 4 {
			time.Sleep(13 * time.Second)
			end := desk.Status().End
			shelter.send(floodlight.KindSOS, []byte("Two on the roof"))
			time.Sleep(6 * time.Second)
			if page, _ := desk.History(end, 0); !slices.ContainsFunc(page.Entries, func(e floodlight.Entry) bool { return e.Kind == floodlight.KindSOS }) {
				t.Error("an SOS has waited for check-ins")
			}
		}
		time.Sleep(3 * time.Minute)
		desk.wantHeld(64, "after four minutes")
	})
}

func TestCheckInsOutlastABreakAndARestartAndAreOfferedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var air inproc.Air
		dir := t.TempDir()
		shelter, desk := open(t, &air, 1, dir), open(t, &air, 2, t.TempDir())
		defer desk.stop()
		time.Sleep(time.Minute)
		shelter.checkIn(200)
		for range 3 {
			time.Sleep(47 * time.Second)
			air.SetRange(1, 2, false)
			time.Sleep(20 * time.Second)
			air.SetRange(1, 2, true)
		}
		time.Sleep(41 * time.Second)
		shelter.stop()
		shelter = open(t, &air, 1, dir)
		time.Sleep(15 * time.Minute)
		desk.wantHeld(200, "after the breaks")

		shelter.stop()
		shelter = open(t, &air, 1, dir)
		defer shelter.stop()
		shelter.checkIn(1)
		time.Sleep(45 * time.Second)
		desk.wantHeld(201, "behind those that it had")
	})
}
