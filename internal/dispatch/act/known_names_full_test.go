//go:build full

package act_test

import (
	"errors"
	"testing"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
	"floodlight.example/floodlight/internal/support/knownbug"
)

func TestKnownBugAnSOSUnderAFirstNameHidesOtherPeoplesCheckIns(t *testing.T) {
	n := newNode(t, 9)
	for _, name := range []string{"Maria Lopez", "Maria Chen"} {
		body, err := call.ComposeCheckIn(phone(""), name, "")
		check(t, err)
		_, err = disk{n.History, n}.Send(t.Context(), floodlight.KindStatus, body.Encode(), "")
		check(t, err)
	}
	found := func() (all []index.CheckIn) {
		n.read(func(v *index.View) { all, _ = v.CheckIns("Maria", 9) })
		return all
	}
	if len(found()) != 2 {
		t.Fatal("they are not found even before the SOS")
	}
	var symptom error
	if n.sos("", call.Intent{Name: "Maria"}); len(found()) == 0 {
		symptom = errors.New("neither is found, though only one can be the caller")
	}
	knownbug.Shows(t, symptom)
}
