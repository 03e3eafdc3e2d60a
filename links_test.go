package floodlight_test

import (
	"bytes"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/radio"
	"floodlight.example/floodlight/radio/inproc"
)

func TestANodeOfAnotherVersionIsReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var air inproc.Air
		var log bytes.Buffer
		air.SetRange(1, 2, true)
		old := air.NewRadio(inproc.DefaultLimits(2))
		wantError(t, old.Start(func([]radio.Event) {}), nil)
		old.SetBeacon(append([]byte{0xf1}, make([]byte, 19)...))
		node := must(floodlight.Open(floodlight.Config{
			Dir: t.TempDir(), Radio: air.NewRadio(inproc.DefaultLimits(1)), Logger: slog.New(slog.NewTextHandler(&log, nil)),
		}))
		time.Sleep(10 * time.Second)
		heard := node.Status()
		wantError(t, old.Stop(), nil)
		time.Sleep(2 * time.Minute)
		later := node.Status()
		wantError(t, node.Close(), nil)
		if heard.OtherVersion != 1 || heard.Dials != 0 || later.OtherVersion != 0 || strings.Count(log.String(), "theirs=1 ours=3") != 1 {
			t.Errorf("it reports version %d after %d dials, and later %d, and has logged:\n%s", heard.OtherVersion, heard.Dials, later.OtherVersion, &log)
		}
	})
}

func TestAPairKeepsOneLinkAsAddressesChangeAndSaysWhyItEnded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var air inproc.Air
		var nodes []*floodlight.Node
		air.SetRange(1, 2, true)
		for addr := range radio.Addr(2) {
			nodes = append(nodes, must(floodlight.Open(floodlight.Config{Dir: t.TempDir(), Radio: air.NewRadio(inproc.DefaultLimits(addr + 1))})))
			defer nodes[addr].Close()
		}
		for range 20 {
			time.Sleep(5 * time.Second)
			air.Rotate()
		}
		if s := nodes[0].Status(); len(s.Links) != 1 || s.Links[0].Age < 95*time.Second || s.Dials > 1 {
			t.Errorf("after %d dials it has %+v", s.Dials, s.Links)
		} else if theirs := nodes[1].Status().LinkID; s.Links[0].ID != theirs || theirs == s.LinkID {
			t.Errorf("%x knows %x as %x", s.LinkID, theirs, s.Links[0].ID)
		}
		air.SetRange(1, 2, false)
		time.Sleep(time.Second)
		if s := nodes[0].Status(); len(s.Closed) != 1 || s.Closed[0].Cause != "radio" || s.Reasons["close"]["radio"] == 0 {
			t.Errorf("it reports %+v and %v", s.Closed, s.Reasons)
		}
	})
}
