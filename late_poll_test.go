package floodlight_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/meshtest"
)

func TestAPollThatComesAfterItsRetryVoidsNoReceipt(t *testing.T) {
	inMesh(t, func(t *testing.T, mesh *meshtest.Mesh) {
		n := must(mesh.Add("desk"))
		send(t, n, "first", 1)
		shown := must(n.Poll(t.Context(), floodlight.Receipt{}, 0)).Receipt
		send(t, n, "second", 1)
		held := must(n.Poll(t.Context(), shown, 0)).Receipt
		lost := floodlight.Gap{From: n.Status().End}
		send(t, n, "third", 1)
		for range 3 {
			must(n.Poll(t.Context(), shown, 0))
		}
		lost.To = n.Status().End
		if batch, err := n.Poll(t.Context(), held, 0); err != nil || batch.Skipped != lost || len(batch.Messages) > 0 {
			t.Fatalf("got %+v, %v; want only the gap %v", batch, err, lost)
		}
		_, err := n.Poll(t.Context(), shown, 0)
		wantError(t, err, floodlight.ErrUnknownReceipt)
	})
}

func TestAConsumerThatLostItsFirstBatchIsToldOnAQuietMesh(t *testing.T) {
	inMesh(t, func(t *testing.T, mesh *meshtest.Mesh) {
		n, crash := must(mesh.Add("desk")), errors.New("it crashed")
		send(t, n, "Two on the roof", 1)
		ctx, stop := context.WithTimeout(t.Context(), time.Minute)
		defer stop()
		var last floodlight.Batch
		for range 2 {
			wantError(t, floodlight.Consume(ctx, n, floodlight.Consumer{
				Keep: func(b floodlight.Batch) error { last = b; return crash },
				Have: func() ([]floodlight.ID, error) { return nil, nil },
			}), crash)
		}
		if last.Skipped.Empty() {
			t.Errorf("it was told %+v", last)
		}
	})
}

func TestOneSlowClockHidesNoOtherSendersLatest(t *testing.T) {
	inMesh(t, func(t *testing.T, mesh *meshtest.Mesh) {
		behind := func(by time.Duration) func(*floodlight.Config) {
			return func(cfg *floodlight.Config) { cfg.Clock = func() time.Time { return time.Now().Add(-by) } }
		}
		desk, town, slow := must(mesh.Add("desk")), must(mesh.Add("town")), must(mesh.Add("slow", behind(24*time.Hour)))
		send(t, must(mesh.Add("boat", behind(3*time.Hour))), "old", 30)
		mesh.Connect("desk", "town")
		mesh.Connect("desk", "slow")
		time.Sleep(time.Minute)
		fresh := send(t, town, "just now", 1)
		time.Sleep(5 * time.Second)
		fresh = append(fresh, send(t, slow, "just now too", 1)...)
		time.Sleep(5 * time.Second)
		mesh.Connect("desk", "boat")
		time.Sleep(time.Minute)
		if got := must(desk.Latest(20)).Entries; len(got) != 20 || got[0].ID != fresh[1] || got[1].ID != fresh[0] {
			t.Errorf("of %d, the latest are %q and %q", len(got), got[0].Body, got[1].Body)
		}
	})
}
