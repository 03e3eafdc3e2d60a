package roll

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
)

func TestAFullNodeThatIsNoStationKeepsAReceiptThatNobodyHasRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, dir := &town{t: t, now: time.Now()}, t.TempDir()
		desk, phone := w.node(1), w.node(2)
		phone.Node.DiskBytes, phone.Node.DiskLimit = 900_000, 1_000_000
		own, err := phone.Send(t.Context(), floodlight.KindSOS, []byte("On the roof"), "")
		w.check(err)
		word := call.Body{Act: call.Here, Call: call.NoCall, DeskKeys: call.DeskKeys{Got: call.MarksOf([]call.Mark{call.MarkOf(own)})}}
		receipt, err := desk.Send(t.Context(), floodlight.KindSOS, word.Encode(), "")
		w.check(err)
		phone.hear(desk, false)

		x := index.New(phone.History, index.Options{Dir: dir, Trust: county})
		ctx, stop := context.WithTimeout(t.Context(), time.Second)
		defer stop()
		NewHerald(phone, x, dir).Run(ctx)
		synctest.Wait()
		x.Close()
		phone.GiveUp(w.now, func(e floodlight.Entry) bool { return e.ID == receipt })

		x = index.New(phone.History, index.Options{Dir: dir, Trust: county})
		defer x.Close()
		w.check(x.ReadAll(t.Context(), func(v *index.View) {
			if g, _ := v.Group(own, 0); g.Reached != "County" {
				t.Errorf("her call has reached %q", g.Reached)
			}
		}))
	})
}
