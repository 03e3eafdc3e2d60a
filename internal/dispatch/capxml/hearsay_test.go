package capxml

import (
	"slices"
	"testing"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/notice"
)

func TestAnEndOnAStolenKeysWordGoesWithThatKey(t *testing.T) {
	for _, forged := range []string{cancel(10, "Ash", 0), update(10, "Birch", 0)} {
		d, thief := newDesk(t), newDesk(t)
		thief.key = 2
		d.read(alert(0, "Alert", block("Flood", "Ash", "")))
		order := d.texts()[0]
		thief.read(forged)
		d = newDesk(t, slices.Concat(d.log, thief.log)...)
		if d.read(alert(20, "Alert", block("Fire", "Cedar", ""))); slices.Contains(d.released().texts(), order) {
			t.Fatal("the desk has sent no withdrawal")
		}
		d.board = notice.NewBoard(&d.log, call.Trust{[32]byte(keyOf(1)): "County"})
		for at, m := range d.log {
			d.board.Add(floodlight.Entry{Message: m, At: floodlight.Cursor(at)}, 0)
		}
		if !slices.Contains(d.texts(), order) {
			t.Errorf("without the stolen key, in force are %q", d.texts())
		}
		if d.read(forged); slices.Contains(d.texts(), order) {
			t.Error("the desk has read the alert itself, and the order stands")
		}
	}
}
