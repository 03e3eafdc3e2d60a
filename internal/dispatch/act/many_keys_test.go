package act_test

import (
	"errors"
	"slices"
	"testing"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
	"floodlight.example/floodlight/internal/support/knownbug"
)

func TestKnownBugAFloodUnderManyKeysBuriesACall(t *testing.T) {
	n := newNode(t, 1)
	hers := n.sos("ann", call.Intent{Text: "Help"})
	for i := range byte(100) {
		key := append([]byte{100 + i}, make([]byte, 31)...)
		n.Arrive(floodlight.Message{ID: floodlight.ID{1 + i}, Kind: floodlight.KindSOS, Origin: key, Sent: noon, Body: []byte("Help")}, noon, false)
	}
	listed := func(order index.Order) (is bool) {
		n.read(func(v *index.View) { is = slices.Contains(v.List(index.Query{Order: order, Most: 50}).IDs, hers) })
		return is
	}
	if !listed(index.ByWait) {
		t.Error("it is buried among the longest waits too")
	}
	var symptom error
	if !listed(index.ByLatest) {
		symptom = errors.New("her call is not among the first 50")
	}
	knownbug.Shows(t, symptom)
}
