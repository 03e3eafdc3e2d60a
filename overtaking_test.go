package floodlight_test

import (
	"bytes"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/meshtest"
)

// New calls arrive among ones that are up to half an hour old, as when they overtake a backlog. Each outlives a
// thinning by lot one time in four at most, so of so many some would always be lost.
func TestFullPhoneKeepsNewSOSThatArriveAmongOlderOnes(t *testing.T) {
	t.Parallel()
	mesh := meshtest.New(t.TempDir())
	defer mesh.Close()
	var ago atomic.Int64
	source, err := mesh.Add("source", func(cfg *floodlight.Config) {
		cfg.Clock = func() time.Time { return time.Now().Add(-time.Duration(ago.Load())) }
	})
	if err != nil {
		t.Fatal(err)
	}
	small, err := mesh.Add("small", func(cfg *floodlight.Config) { cfg.MaxBytes = 2 << 20 })
	if err != nil {
		t.Fatal(err)
	}
	must(mesh.Add("relay", behind(time.Hour))) // a neighbour with a true clock would have the source keep its dates from going back
	mesh.Connect("source", "relay", "small")
	lost := map[floodlight.ID]bool{}
	await := func(what string, holds func(floodlight.Status) bool) {
		for since := time.Now(); !holds(small.Status()); time.Sleep(5 * time.Millisecond) {
			if time.Since(since) > 2*time.Minute {
				t.Fatalf("waited in vain for %s: %+v", what, small.Status())
			}
		}
	}
	send := func(body []byte) floodlight.ID {
		id, err := source.Send(t.Context(), floodlight.KindSOS, body, "")
		if err != nil {
			t.Error(err)
		}
		return id
	}
	await("a link", func(s floodlight.Status) bool { return len(s.Links) > 0 && !s.CatchingUp })
	const batches, each = 40, 40
	for batch := range batches {
		ago.Store(int64(time.Duration(batches+20-batch) * 30 * time.Second))
		var sends sync.WaitGroup
		for range each {
			sends.Go(func() { send(bytes.Repeat([]byte("x"), 1900)) })
		}
		sends.Wait()
		ago.Store(0)
		lost[send([]byte("On the roof"))] = true
		await("the batch", func(s floodlight.Status) bool { return s.Messages+s.GivenUp >= (batch+1)*(each+1) })
	}
	await("thinning", func(s floodlight.Status) bool { return s.GivenUp > batches*each/3 })
	if _, err := small.Send(t.Context(), floodlight.KindSOS, []byte("a sync, before which history lacks the latest"), ""); err != nil {
		t.Fatal(err)
	}
	for page, _ := small.History(floodlight.Start, 0); len(page.Entries) > 0; page, _ = small.History(page.Next, 0) {
		for _, e := range page.Entries {
			delete(lost, e.ID)
		}
	}
	if since := small.Status().SOSKeptSince; len(lost) > 0 {
		t.Errorf("%d of the %d newest SOS are given up, and status says that none is from the last %v", len(lost), batches, time.Since(since).Round(time.Minute))
	}
}
