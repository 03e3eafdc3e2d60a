package rescue_test

import (
	"errors"
	"testing"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/trust"
	"floodlight.example/floodlight/rescue"
)

func TestAKeyThatAnotherProgramRemovesStopsCounting(t *testing.T) {
	dir := t.TempDir()
	node, err := rescue.Open(floodlight.Config{Dir: dir})
	if err != nil {
		t.Fatal(err)
	}
	defer node.Close()
	expect := func(want int, errs ...error) {
		t.Helper()
		if notices, err := node.Notices(t.Context()); errors.Join(append(errs, err)...) != nil || len(notices) != want {
			t.Fatalf("%d notices are official, want %d: %v %v", len(notices), want, err, errs)
		}
	}
	_, err = node.Send(t.Context(), floodlight.KindSOS, call.Body{Act: call.Announce, Topic: "home", Seq: 1, Text: "Go home"}.Encode(), "")
	expect(1, err, node.Trust(node.Status().Identity, "County"))
	expect(0, trust.Edit(dir, func(keys call.Trust) error { clear(keys); return nil }))
}
